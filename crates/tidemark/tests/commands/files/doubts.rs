//! Files that could be read in two ways are read in the right one, or refused.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;

use parquet::data_type::{Int96, Int96Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::Desk;

#[tokio::test]
async fn an_offset_counts_east_and_another_zone_is_another_reading() {
    let desk = Desk::start("CREATE TABLE t (at timestamptz)").await;
    let load = |zone| desk.run(&["load", "t", "t.csv", "--time-zone", zone]);
    desk.write("t.csv", "at\n2027-01-01 12:00\n");
    for (zone, time) in
        [("+01:00", "11:00"), ("-05:20", "17:20"), ("+0530", "06:30"), ("2", "10:00")]
    {
        desk.rows("TRUNCATE t").await;
        load(zone).unwrap();
        assert_eq!(desk.rows("TABLE t").await, [format!("2027-01-01 {time}:00+00")]);
    }
    assert!(load("UTC+2").unwrap_err().contains("east or west"));
    assert!(load("UTC").unwrap_err().contains("with other flags"));
    assert!(load("Europe/Helsinki").unwrap().contains("are in t already"));
    assert_eq!(desk.rows("TABLE t").await, ["2027-01-01 10:00:00+00"]);
}

#[tokio::test]
async fn readings_of_a_repeated_hour_keep_their_order_whichever_way_the_file_runs() {
    let desk = Desk::start("CREATE TABLE t (at timestamptz, meter int, kwh int)").await;
    let load = ["load", "t", "t.csv", "--time-zone=Europe/Oslo", "--clock-change=in-order"];
    let steps = "SELECT DISTINCT at - kwh * interval '30 min' FROM t";
    for (times, kwh) in [
        ("01:00 02:00 02:00 03:00", 2),
        ("01:00 01:30 02:00 02:30 02:00 02:30 03:00", 1),
        ("01:00 01:30 02:00 02:30 03:00 02:30 03:00", 1),
    ] {
        for (meters, is_newest_first) in [(1, true), (2, false), (2, true)] {
            let rows = itertools::iproduct!(times.split(' ').enumerate(), 0..meters);
            let line = |((n, time), meter)| format!("2024-10-27 {time},{meter},{}\n", n * kwh);
            let mut lines: Vec<_> = rows.map(line).collect();
            if is_newest_first {
                lines.reverse();
            }
            desk.write("t.csv", format!("at,meter,kwh\n{}", lines.concat()));
            desk.rows("TRUNCATE t").await;
            desk.run(&load).unwrap();
            assert_eq!(desk.rows(steps).await, ["2024-10-26 23:00:00+00"], "{lines:?}");
        }
    }
}

#[tokio::test]
async fn int96_is_shifted_by_a_zone_only_if_its_writer_stores_local_times() {
    let desk = Desk::start("CREATE TABLE t (at timestamptz)").await;
    let cases = [
        ("parquet-mr version 1.13.1", "Europe/Oslo", Some("1970-01-02 00:00:00+00")),
        ("impala version 4.1.0", "Europe/Oslo", Some("1970-01-01 23:00:00+00")),
        ("another", "Europe/Oslo", None),
        ("another", "UTC", Some("1970-01-02 00:00:00+00")),
    ];
    for (writer, zone, expected) in cases {
        let schema = Arc::new(parse_message_type("message m { required int96 at; }").unwrap());
        let properties = WriterProperties::builder().set_created_by(writer.into()).build();
        let file = File::create(desk.cluster.dir.path().join("t.parquet")).unwrap();
        let mut file = SerializedFileWriter::new(file, schema, properties.into()).unwrap();
        let mut group = file.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        let day = Int96::from(vec![0, 0, 2_440_589]);
        column.typed::<Int96Type>().write_batch(&[day], None, None).unwrap();
        column.close().unwrap();
        group.close().unwrap();
        file.close().unwrap();

        desk.rows("TRUNCATE t").await;
        let refusal = desk.run(&["load", "t", "t.parquet", "--time-zone", zone]).err();
        assert_eq!(refusal.map(|it| it.contains("INT96")), expected.is_none().then_some(true));
        assert_eq!(desk.rows("TABLE t").await, Vec::from_iter(expected), "{writer}");
    }
}

#[tokio::test]
async fn a_line_that_is_still_being_written_is_not_saved() {
    let desk = Desk::start("CREATE TABLE t (n int, kw real)").await;
    let mut writer = File::create(desk.cluster.dir.path().join("t.csv")).unwrap();
    let mut load_with = |text: &str| {
        writer.write_all(text.as_bytes()).unwrap();
        desk.run(&["load", "t", "t.csv"])
    };
    assert!(load_with("n,kw\n1,7\n2,2").unwrap_err().contains("still writing it"));
    load_with("31.5\n").unwrap();
    load_with("3,4").unwrap_err();
    drop(writer);
    desk.run(&["load", "t", "t.csv"]).unwrap();
    assert_eq!(desk.rows("SELECT * FROM t ORDER BY n").await, ["1 7", "2 231.5", "3 4"]);
}

#[tokio::test]
async fn rows_between_two_stray_quotes_do_not_become_one_value() {
    let desk = Desk::start("CREATE TABLE t (n int, note text, day date)").await;
    let joined = "n,note,day\n1,\"Smith,2027-01-01\n2,b,\n3,pipe 5\",2027-01-03\n";
    let cases: [(&str, &[&str], Option<&str>); _] = [
        (joined, &[], None),
        ("n\tnote\r\n1\t\"Smith\r\n2\t5\"\r\n", &[], None),
        ("note;day\n\"Smith;31.01.2027\n5\";01.02.2027\n", &[], None),
        ("n,note\n1,\"Dear Ann\nThanks, Bo\"\n", &[], Some("1")),
        ("n,note\n1,\"Storgata 1\n0155 Oslo\"\n", &[], Some("1")),
        ("n,note\n1,\"Ann\n12, Main Street\nLeeds\"\n", &[], Some("1")),
        (joined, &["--trust-quotes"], Some("1")),
    ];
    for (text, flags, count) in cases {
        desk.rows("TRUNCATE t").await;
        desk.write("t.csv", text);
        let refusal = desk.run(&[&["load", "t", "t.csv"], flags].concat()).err();
        let is_named = refusal.map(|it| it.contains("line 2") && it.contains("looks like a row"));
        assert_eq!(is_named, count.is_none().then_some(true), "{text}");
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, [count.unwrap_or("0")]);
    }
    let value = desk.rows("TABLE t").await;
    desk.run(&["export", "t", "out.csv"]).unwrap();
    desk.rows("TRUNCATE t").await;
    desk.run(&["load", "t", "out.csv"]).unwrap();
    assert_eq!(desk.rows("TABLE t").await, value);
}

#[tokio::test]
async fn a_load_that_has_recorded_no_values_is_known_in_each_format_of_export() {
    let columns =
        "(at timestamptz, local timestamp, ok bool, kw float8, cost numeric(6,2), span interval)";
    let desk = Desk::start(&format!("CREATE TABLE s {columns}; CREATE TABLE t {columns}")).await;
    let fill = "INSERT INTO s VALUES ('2027-01-01 12:00Z', '2027-01-01 00:00:00.5', true, 2, 1.5, '36 h'), \
        (NULL, NULL, false, 0.25, NULL, NULL)";
    desk.rows(fill).await;
    desk.rows("FLUSH").await;
    let files = ["s.csv", "s.jsonl", "s.parquet"];
    for file in files {
        desk.run(&["export", "SELECT * FROM s ORDER BY kw", file]).unwrap();
    }
    for first in files {
        desk.rows("TRUNCATE t").await;
        desk.run(&["load", "t", first]).unwrap();
        // As format 2 left it.
        desk.rows(
            "UPDATE tidemark_loads SET sample = regexp_replace(sample, ' [~%][^ ]*', '', 'g')",
        )
        .await;
        for again in files {
            let said = desk.run(&["load", "t", again]).unwrap();
            assert!(said.contains("are in t already"), "{first}, then {said}");
        }
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["2"]);
    }
}

#[tokio::test]
async fn blanks_around_the_null_word_count_only_in_text() {
    let desk = Desk::start("CREATE TABLE t (n int, kw float8, note text)").await;
    desk.write("t.csv", "n,kw,note\n1,  -999,-999\n2,-999 , -999\n3,  12.5,a\n");
    desk.run(&["load", "t", "t.csv", "--null=-999"]).unwrap();
    assert_eq!(desk.rows("SELECT n FROM t WHERE kw IS NULL ORDER BY n").await, ["1", "2"]);
    assert_eq!(desk.rows("SELECT n FROM t WHERE note IS NULL").await, ["1"]);
}

#[tokio::test]
async fn a_load_that_took_a_padded_null_word_for_a_value_is_not_doubled() {
    let desk = Desk::start("CREATE TABLE t (n int, kw float8, temp float8)").await;
    let text = |rows: std::ops::Range<i32>, kw: &str| {
        let lines: Vec<_> = rows.map(|n| format!("{n},{kw},  -999\n")).collect();
        format!("n,kw,temp\n{}", lines.concat())
    };
    // The rows and the record that format 2 made of the file below.
    desk.write("t.csv", text(0..100, ""));
    desk.run(&["load", "t", "t.csv"]).unwrap();
    desk.rows("UPDATE tidemark_loads SET sample = regexp_replace(sample, ' [~%][^ ]*', '', 'g')")
        .await;
    for (file, rows) in
        [("t.csv", 0..100), ("t.csv", 0..110), ("t.csv", 10..110), ("u.csv", 0..110)]
    {
        desk.write(file, text(rows, "-999"));
        let refusal = desk.run(&["load", "t", file, "--null=-999"]).unwrap_err();
        assert!(refusal.contains("Nothing is loaded") && refusal.contains("--again"), "{refusal}");
    }
    desk.write("v.csv", text(200..300, "-999"));
    desk.run(&["load", "t", "v.csv", "--null=-999"]).unwrap();
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["200"]);
    desk.rows("DELETE FROM t WHERE n < 200").await;
    desk.write("t.csv", text(0..110, "-999"));
    desk.run(&["load", "t", "t.csv", "--null=-999", "--again"]).unwrap();
    desk.write("t.csv", text(0..120, "-999"));
    desk.run(&["load", "t", "t.csv", "--null=-999"]).unwrap();
    assert_eq!(desk.rows("SELECT count(*) FROM t WHERE temp IS NULL").await, ["220"]);
}

#[tokio::test]
async fn the_null_word_in_quotes_is_in_doubt_for_a_text_unless_all_fields_have_them() {
    let desk = Desk::start("CREATE TABLE t (country text, kw float8)").await;
    for (lines, is_in_doubt, nulls) in [
        ("\"NA\",NA", true, "1 1"),
        ("\"NO\",1\n\"NA\",\"1\"", true, "1 0"),
        ("\"NA\",\"1\"\n\"NO\",1", true, "1 0"),
        ("NA,NA", false, "1 1"),
        ("NO,\"NA\"", false, "0 1"),
        ("\"NA\",\"1\"\n\"NO\",", false, "1 1"),
    ] {
        desk.write("t.csv", format!("\"country\",\"kw\"\n{lines}\n"));
        let load = async |flag: &str| {
            desk.rows("TRUNCATE t").await;
            desk.run(&["load", "t", "t.csv", "--null=NA", flag])?;
            let sql = "SELECT count(*) - count(country), count(*) - count(kw) FROM t";
            Ok::<_, String>(desk.rows(sql).await.concat())
        };
        match load("--format=csv").await {
            Err(said) => assert!(is_in_doubt && said.contains("--quoted-null"), "{said}"),
            Ok(found) => assert_eq!((is_in_doubt, &*found), (false, nulls), "{lines}"),
        }
        assert_eq!(load("--quoted-null=null").await.unwrap(), nulls);
        if is_in_doubt {
            assert_eq!(load("--quoted-null=text").await.unwrap(), nulls.replacen('1', "0", 1));
        }
    }
}

#[tokio::test]
async fn a_time_in_an_array_is_read_as_one_alone_is() {
    let desk = Desk::start("CREATE TABLE t (one timestamptz, many timestamptz[])").await;
    for time in ["2026-10-25 02:30", "2026-03-29 02:30"] {
        let load = ["load", "t", "t.csv", "--time-zone=Europe/Oslo"];
        desk.write("t.csv", format!("one;many\n;{{{time}}}\n"));
        assert!(desk.run(&load).unwrap_err().contains("--clock-change"));
        desk.write("t.csv", format!("one;many\n{time};{{NULL,{time}}}\n"));
        for choice in ["--clock-change=earlier", "--clock-change=later"] {
            desk.run(&[&load[..], &[choice]].concat()).unwrap();
            assert_eq!(desk.rows("SELECT many[1] IS NULL, many[2] = one FROM t").await, ["t t"]);
            desk.rows("TRUNCATE t").await;
        }
    }
}

#[tokio::test]
async fn a_string_for_a_document_is_never_taken_for_another_value() {
    let desk = Desk::start("CREATE TABLE t (v jsonb)").await;
    for values in [[r#"{"a":1}"#, r#""123""#], [r#""""#, "[1]"], [r#""true""#, "5"]] {
        desk.write("t.jsonl", values.map(|it| format!("{{\"v\":{it}}}\n")).concat());
        assert!(desk.run(&["load", "t", "t.jsonl"]).unwrap_err().contains("line 2: column v"));
    }
}

#[tokio::test]
async fn a_row_that_breaks_a_check_is_named_by_its_line() {
    let desk = Desk::start("CREATE TABLE t (n int CHECK (n >= 0))").await;
    for bad in [0, 1, 70_000, 99_999] {
        let lines = (0..100_000).map(|n| if n < bad { "1\n" } else { "-1\n" });
        desk.write("t.csv", format!("n\n{}", String::from_iter(lines)));
        let said = desk.run(&["load", "t", "t.csv"]).unwrap_err();
        assert!(said.contains(&format!("line {}:", bad + 2)), "{said}");
    }
}

#[tokio::test]
async fn a_number_that_stands_for_a_span_or_a_period_is_refused() {
    use arrow::array::{Int64Array, RecordBatch};
    use arrow::datatypes::{DataType, Field, Schema};
    let desk = Desk::start("CREATE TABLE t (span interval, month text)").await;
    desk.write("t.jsonl", r#"{"span": 900000}"#);
    assert!(desk.run(&["load", "t", "t.jsonl"]).unwrap_err().contains("has no unit"));
    let marks = [("ARROW:extension:name".into(), "pandas.period".into())];
    let field = Field::new("month", DataType::Int64, true)
        .with_metadata(std::collections::HashMap::from(marks));
    let months = std::sync::Arc::new(Int64Array::from(vec![684]));
    let rows = RecordBatch::try_new(Schema::new(vec![field]).into(), vec![months]).unwrap();
    let refusal = tidemark_ingest::arrays::normalize(&rows).unwrap_err();
    assert!(refusal.to_string().contains("pandas.period"));
    let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    writer.write(&rows).unwrap();
    desk.write("t.parquet", writer.into_inner().unwrap());
    assert!(desk.run(&["load", "t", "t.parquet"]).unwrap_err().contains("pandas.period"));
}

#[tokio::test]
async fn the_end_of_a_period_is_not_taken_for_an_offset() {
    let desk = Desk::start("CREATE TABLE t (at timestamptz)").await;
    for (value, utc) in [
        ("13.01.2027 00:15-00:30", None),
        ("13.01.2027 04:00-05:00", None),
        ("1/13/2027 0:15 - 0:30", None),
        ("2027-01-13 00:15-00:30", None),
        ("2027-01-13 00:15:00-00:30:00", None),
        ("2027-01-13 04:00 - 05:00", None),
        ("2027-01-13 12:00-13:00", None),
        ("2027-01-13 04:00-05:00", Some("09:00")),
        ("2027-01-13 00:15-03:30", Some("03:45")),
        ("2027-01-13T00:15-00:30", Some("00:45")),
        ("2027-01-13 00:15:00-05:00", Some("05:15")),
        ("2027-01-13 00:15:00-04:56:02", Some("05:11")),
        ("13.01.2027 06:00-05:00", Some("11:00")),
        ("1/13/2027 04:00 -05:00", Some("09:00")),
        ("1/13/2027 04:00:00-05:00", Some("09:00")),
        ("13-01-2027 04:00", Some("04:00")),
    ] {
        desk.rows("TRUNCATE t").await;
        desk.write("t.csv", format!("at\n{value}\n"));
        let said = desk.run(&["load", "t", "t.csv"]);
        assert_eq!(said.is_err_and(|it| it.contains("may be a period")), utc.is_none(), "{value}");
        let loaded = desk.rows("SELECT substr(at::text, 12, 5) FROM t").await;
        assert_eq!(loaded, utc.as_slice(), "{value}");
    }
}

#[tokio::test]
async fn a_last_row_of_totals_is_refused_and_one_that_only_looks_so_is_not() {
    let desk = Desk::start("CREATE TABLE t (site text, price numeric(8,2), qty int)").await;
    for (rows, is_refused) in [
        ("a,0.1,1 b,0.2,2 Total,0.3,3", true),
        ("a,0.1,1 b,,2 c,-0.4,3 SUM:,-0.3,", true),
        ("a,0.1,1 b,0.2,2 Total,0.3,4", false),
        ("a,0.1,1 b,0.2,2 c,0.3,3", false),
        ("Total,0.1,1 b,0.2,2 Total,0.3,3", false),
        ("a,0.1,1 Total,0.1,1", false),
        ("a,0,0 b,0,0 Total,0,0", false),
    ] {
        desk.rows("TRUNCATE t").await;
        desk.write("t.csv", format!("site,price,qty {rows} ").replace(' ', "\n"));
        let said = desk.run(&["load", "t", "t.csv"]);
        assert_eq!(said.is_err_and(|it| it.contains("--keep-totals")), is_refused, "{rows}");
        if is_refused {
            assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["0"]);
            desk.run(&["load", "t", "t.csv", "--keep-totals"]).unwrap();
        }
        assert!(desk.run(&["load", "t", "t.csv"]).unwrap().contains("already"), "{rows}");
        let count = rows.split(' ').count().to_string();
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, [count], "{rows}");
    }
}
