//! A load keeps the rows that it reports, and no row twice.

use super::{Desk, gzip};

#[tokio::test]
async fn a_file_is_known_under_another_name() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let numbers = |range: std::ops::Range<i32>| range.map(|n| format!("\n{n}")).collect::<String>();
    let steps = [
        ("a.csv", 0..1000, "1000 rows loaded", "1000"),
        ("b.csv", 0..1001, "1 rows loaded into t, and 1000 by another run", "1001"),
        ("c.csv", 100..1100, "it has been edited", "1001"),
        ("c.csv", 750..1750, "it has been edited", "1001"),
        ("d.csv", 2000..3000, "1000 rows loaded", "2001"),
        // Under its own name, one row is enough.
        ("d.csv", 2999..4000, "edited", "2001"),
        ("d.csv", 2500..2501, "edited", "2001"),
    ];
    for (name, range, expected, count) in steps {
        desk.write(name, format!("n{}", numbers(range)));
        let (Ok(said) | Err(said)) = desk.run(&["load", "t", name]);
        assert!(said.contains(expected), "{said}");
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, [count]);
    }
    // Where rows repeat within a file, it is no sign that another has them too.
    for (name, range) in [("e.csv", 5000..5100), ("f.csv", 5001..5100)] {
        desk.write(name, format!("n{}", numbers(range).repeat(10)));
        desk.run(&["load", "t", name]).unwrap();
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["3991"]);
}

#[tokio::test]
async fn a_file_that_is_read_in_another_way_is_not_added_again() {
    let desk = Desk::start("CREATE TABLE t (at timestamptz)").await;
    desk.write("t.csv", "at,n\n2027-01-01 12:00,1\n");
    desk.run(&["load", "t", "t.csv", "--skip-extra-columns"]).unwrap();
    let nulled =
        desk.run(&["load", "t", "t.csv", "--skip-extra-columns", "--null=2027-01-01 12:00"]);
    desk.rows("ALTER TABLE t ADD COLUMN n int").await;
    for said in [nulled, desk.run(&["load", "t", "t.csv"])].map(Result::unwrap_err) {
        assert!(said.contains("with other flags or columns"), "{said}");
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["1"]);
}

#[tokio::test]
async fn a_grown_file_that_is_read_in_another_way_is_not_added_again() {
    let desk = Desk::start("CREATE TABLE unused (n int)").await;
    // Format 2 recorded no length.
    let forget = "UPDATE tidemark_loads SET sample = regexp_replace(sample, '#[0-9a-f:]+ ', '')";
    let cases = [
        ("a", "a.csv", "a.csv", "\n", false),
        ("b", "b.csv", "renamed.csv.gz", "", false),
        ("c", "c.csv.gz", "c.csv.gz", "\n", false),
        ("f", "f.csv", "f.csv", "\n\n", false),
        ("g", "g.csv", "g.csv", "\r\n\r\n\r\n", false),
        ("d", "d.csv", "d.csv", "\n", true),
        ("e", "e.csv", "e.csv", "", true),
    ];
    for (table, first, later, end, is_old) in cases {
        let load = |name: &str, rows: i32, flag: &str| {
            let eol = if end.contains('\r') { "\r\n" } else { "\n" };
            let lines: String = (0..rows).map(|n| format!("{eol}{n},5,230")).collect();
            let text = format!("n,kw,volts{lines}{end}");
            desk.write(name, if name.ends_with(".gz") { gzip(&text) } else { text.into_bytes() });
            desk.run(&["load", table, name, "--skip-extra-columns", flag])
        };
        let count = format!("SELECT count(*) FROM {table}");
        desk.rows(&format!("CREATE TABLE {table} (n int, kw int)")).await;
        load(first, 100, "--null=-").unwrap();
        if is_old {
            desk.rows(forget).await;
        }
        let nulled = load(later, 110, "--null=5");
        desk.rows(&format!("ALTER TABLE {table} ADD COLUMN volts int")).await;
        for said in [nulled, load(later, 110, "--null=-")].map(Result::unwrap_err) {
            assert!(said.contains("100 of its rows") && said.contains("other flags"), "{said}");
        }
        assert_eq!(desk.rows(&count).await, ["100"]);
        // After what the message advises, the file can go on growing.
        desk.rows(&format!("DELETE FROM {table}")).await;
        load(later, 110, "--again").unwrap();
        load(later, 120, "--null=-").unwrap();
        assert_eq!(desk.rows(&count).await, ["120"]);
    }
    for (name, text) in [("short.csv", "n\n1"), ("other.csv", "n\n10\n11")] {
        desk.write(name, text);
        desk.run(&["load", "unused", name]).unwrap();
    }
    assert_eq!(desk.rows("SELECT n FROM unused ORDER BY n").await, ["1", "10", "11"]);
}

#[tokio::test]
async fn a_file_that_is_both_saved_and_read_in_another_way_is_not_added_again() {
    let desk = Desk::start("CREATE TABLE t (n int, note text, kw float8, day date)").await;
    let load = |(name, flags): (&str, &str), numbers: std::ops::Range<i32>| {
        let line = |n| match name.ends_with(".jsonl") {
            true => {
                format!("{{\"n\": {n}, \"note\": \"tø\", \"kw\": -9.0, \"day\": \"2027-02-01\"}}\n")
            }
            false => format!("{n},tø,-9,01/02/2027\n"),
        };
        let header = if name.ends_with(".csv") { "n,note,kw,day\n" } else { "" };
        let text = header.to_owned() + &numbers.map(line).collect::<String>();
        let bytes: Vec<_> = match name {
            "latin.csv" => text.chars().map(|it| it as u8).collect(),
            "marked.csv" => format!("\u{feff}{text}").into(),
            _ => text.into(),
        };
        desk.write(name, bytes);
        let arguments = ["load", "t", name].into_iter().chain(flags.split_whitespace());
        desk.run(&arguments.collect::<Vec<_>>())
    };
    let (plain, json) = (("plain.csv", "--date-order=dmy"), ("a.jsonl", ""));
    let nulled = ("plain.csv", "--date-order=dmy --null=tø");
    let pairs = [
        [plain, ("latin.csv", "--encoding=latin1 --date-order=dmy --null=tø")],
        [plain, ("latin.csv", "--encoding=latin1 --date-order=mdy")],
        [plain, ("marked.csv", "--date-order=mdy")],
        [json, nulled],
        [json, ("plain.csv", "--date-order=dmy --null=-9")],
        [json, ("plain.csv", "--date-order=dmy --null=01/02/2027")],
    ];
    for (first, second) in pairs.into_iter().flat_map(|[a, b]| [(a, b), (b, a)]) {
        desk.rows("TRUNCATE t").await;
        load(first, 0..100).unwrap();
        for rows in [100, 110] {
            let said = load(second, 0..rows).unwrap_err();
            assert!(said.contains("100 of its rows") && said.contains("other flags"), "{said}");
        }
        // The first may still grow, and other rows are new.
        load(first, 0..120).unwrap();
        load(second, 120..150).unwrap();
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["150"]);
    }
}

/// Loads rows that differ only in `n`. Their other cells are the same text in CSV and in JSON.
fn load_alike(
    desk: &Desk,
    (name, cells, flags): (&str, [&str; 3], &str),
    numbers: std::ops::Range<i32>,
) -> Result<String, String> {
    let [closed, opened, kw] = cells;
    let is_json = name.ends_with(".jsonl");
    let line = |n| match is_json {
        true => {
            format!(r#"{{"n": {n}, "closed": "{closed}", "opened": "{opened}", "kw": "{kw}"}}"#)
        }
        false => format!("{n};{closed};{opened};{kw}"),
    };
    let header = if is_json { "" } else { "n;closed;opened;kw\n" };
    let text = header.to_owned() + &numbers.map(|n| line(n) + "\n").collect::<String>();
    desk.write(name, if name.ends_with(".tsv") { text.replace(';', "\t") } else { text });
    let arguments = ["load", "t", name].into_iter().chain(flags.split_whitespace());
    desk.run(&arguments.collect::<Vec<_>>())
}

const ALIKE: &str = "CREATE TABLE t (n int, opened date, closed date, kw float8)";

#[tokio::test]
async fn a_file_in_another_format_is_not_added_with_another_date_order_or_decimal_mark() {
    let desk = Desk::start(ALIKE).await;
    let (open, plain) =
        (["01/02/1900", "03/04/2024", "1,250"], ["1900-02-01", "2024-04-03", "1.25"]);
    let (csv, json) = (("a.csv", open, "--date-order=dmy --decimal=comma"), ("a.jsonl", plain, ""));
    let pairs = [
        [csv, ("a.tsv", open, "--date-order=mdy --decimal=comma")],
        [csv, ("a.tsv", open, "--date-order=dmy --decimal=point")],
        [csv, ("a.jsonl", open, "--date-order=mdy --decimal=point")],
        [json, ("a.csv", open, "--date-order=mdy --decimal=point")],
        // The text of `--null` comes before what settles it, or nothing does.
        [
            ("a.jsonl", ["1900-02-01", "2024-02-13", "1"], ""),
            ("a.csv", ["01/02/1900", "13/02/2024", "1"], "--null=01/02/1900"),
        ],
        [json, ("a.csv", ["02/01/1900", "2024-04-03", "1.25"], "--null=02/01/1900")],
        [json, ("a.csv", ["1900-02-01", "2024-04-03", "1,250"], "--null=1,250")],
    ];
    for (first, second) in pairs.into_iter().flat_map(|[a, b]| [(a, b), (b, a)]) {
        desk.rows("TRUNCATE t").await;
        load_alike(&desk, first, 0..100).unwrap();
        for rows in [100, 110] {
            let said = load_alike(&desk, second, 0..rows).unwrap_err();
            assert!(said.contains("100 of its rows") && said.contains("other flags"), "{said}");
        }
        load_alike(&desk, first, 0..120).unwrap();
        load_alike(&desk, second, 120..150).unwrap();
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["150"]);
    }
}

#[tokio::test]
async fn nor_is_one_whose_day_has_an_hour_twice() {
    let desk = Desk::start("CREATE TABLE t (at timestamptz)").await;
    let times = ["00:30", "01:00", "01:30", "01:00", "01:30", "02:00"];
    desk.write("t.jsonl", times.map(|it| format!("{{\"at\": \"2027-11-07 {it}\"}}\n")).concat());
    desk.write("t.csv", format!("at\n{}", times.map(|it| format!("11/07/2027 {it}\n")).concat()));
    let flags = ["--time-zone=America/New_York", "--clock-change=in-order", "--date-order=dmy"];
    for [first, second] in [["t.jsonl", "t.csv"], ["t.csv", "t.jsonl"]] {
        desk.rows("TRUNCATE t").await;
        desk.run(&[["load", "t", first], flags].concat()).unwrap();
        let said = desk.run(&[["load", "t", second], flags].concat()).unwrap_err();
        assert!(said.contains("other flags"), "{said}");
    }
}

#[tokio::test]
async fn a_path_that_gives_other_rows_is_refused_whichever_release_loaded_it() {
    let desk = Desk::start("CREATE TABLE t (n int, kw float8)").await;
    let load = |name: &str, rows: std::ops::Range<i32>, kw: &str| {
        desk.write(name, gzip(&rows.fold("n,kw\n".to_owned(), |it, n| format!("{it}{n},{kw}\n"))));
        desk.run(&["load", "t", name])
    };
    // The words that formats 3, 2 and 1 lack.
    for (marks, kw) in itertools::iproduct!(["<;", "^0-9a-f=", "^0-9a-f"], ["", "4"]) {
        desk.rows("TRUNCATE t").await;
        load("monday.csv.gz", 0..100, kw).unwrap();
        let cut = format!("sample = regexp_replace(sample, ' [{marks}][^ ]*', '', 'g')");
        desk.rows(&format!("UPDATE tidemark_loads SET {cut}")).await;
        let said = load("monday.csv.gz", 0..110, "5").unwrap_err();
        assert!(said.contains("from this path"), "{marks}: {said}");
        load("tuesday.csv.gz", 100..200, "5").unwrap();
        assert_eq!(desk.rows("SELECT count(*), count(DISTINCT n) FROM t").await, ["200 200"]);
    }
}

#[tokio::test]
async fn files_whose_day_and_month_are_swapped_are_both_new() {
    let desk = Desk::start(ALIKE).await;
    for (name, day) in [("a.csv", "01/02/2027"), ("b.csv", "02/01/2027")] {
        let said = load_alike(&desk, (name, [day, day, "1"], "--date-order=dmy"), 0..100).unwrap();
        assert!(said.contains("100 rows loaded"), "{said}");
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["200"]);
}

#[tokio::test]
async fn a_file_that_was_skipped_as_a_copy_is_not_added_when_it_is_read_in_another_way() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let load = |name: &str, rows: i32, end: &str| {
        let lines: String = (0..rows).map(|n| format!("{n},5{end}")).collect();
        desk.write(name, format!("n,kw{end}{lines}"));
        desk.run(&["load", "t", name, "--skip-extra-columns"])
    };
    load("first.csv", 100, "\r\n").unwrap();
    load("copy.csv", 100, "\n").unwrap();
    desk.rows("ALTER TABLE t ADD COLUMN kw int").await;
    for (name, rows, end) in
        [("copy.csv", 100, "\n"), ("copy.csv", 110, "\n"), ("first.csv", 110, "\r\n")]
    {
        let said = load(name, rows, end).unwrap_err();
        assert!(said.contains("100 of its rows") && said.contains("other flags"), "{said}");
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["100"]);
    desk.rows("DELETE FROM t").await;
    desk.run(&["load", "t", "copy.csv", "--again"]).unwrap();
    load("copy.csv", 120, "\n").unwrap();
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["120"]);
}

#[tokio::test]
async fn rows_that_had_expired_are_not_counted() {
    let create = "CREATE TABLE t (at date) WITH (time_column = 'at', retention = '1 day')";
    let desk = Desk::start(create).await;
    desk.write("t.csv", "at\n1970-01-01\n3000-01-01\n1971-01-01\n");
    let said = desk.run(&["load", "t", "t.csv"]).unwrap();
    assert!(said.contains("1 rows loaded into t; 2 more had already expired"), "{said}");
    assert_eq!(desk.rows("TABLE t").await, ["3000-01-01"]);
}

#[tokio::test]
async fn rows_that_replace_one_another_are_not_counted() {
    let desk = Desk::start("CREATE TABLE k (v int, n numeric, d date, PRIMARY KEY (d, n))").await;
    desk.write("k.csv", "v,n,d\n1,1.5,2027-01-01\n2,2,2027-01-01\n3,1.50,1 Jan 2027\n");
    let said = "k.csv: 2 rows loaded into k; 1 more were replaced by later rows with the same key";
    assert_eq!(desk.run(&["load", "k", "k.csv"]).unwrap(), said);
    assert_eq!(desk.rows("SELECT v FROM k ORDER BY 1").await, ["2", "3"]);
}

#[tokio::test]
async fn a_time_that_clocks_repeat_or_skip_is_not_guessed() {
    let desk = Desk::start("CREATE TABLE k (at timestamptz PRIMARY KEY)").await;
    let cases = [
        (
            "10-25 02:00,10-25 02:00",
            "",
            Err("line 2: column at: \"2026-10-25 02:00\" happens twice"),
        ),
        ("03-29 02:30", "in-order", Err("never happens in Europe/Oslo")),
        ("10-25 02:00,10-25 02:00,10-25 02:00", "in-order", Err("line 4")),
        ("10-25 01:59,10-25 02:00+02,10-25 03:00", "", Ok("23:59 00:00 02:00")),
        (
            "10-25 02:00,10-25 02:30,10-25 02:00,10-25 02:30",
            "in-order",
            Ok("00:00 00:30 01:00 01:30"),
        ),
        ("03-29 02:30,10-25 02:00", "earlier", Ok("00:30 00:00")),
        ("03-29 02:30,10-25 02:00", "later", Ok("01:30 01:00")),
    ];
    for (times, choice, expected) in cases {
        desk.write("k.csv", format!("at,{times}").replace(',', "\n2026-"));
        let mut arguments = vec!["load", "k", "k.csv", "--time-zone", "Europe/Oslo"];
        arguments.extend(["--clock-change", choice].iter().filter(|_| !choice.is_empty()));
        match (desk.run(&arguments), expected) {
            (Ok(_), Ok(utc)) => {
                let rows = desk.rows("SELECT to_char(at, 'HH24:MI') FROM k ORDER BY at").await;
                assert_eq!(rows.join(" "), utc);
                desk.client.batch_execute("TRUNCATE k").await.unwrap();
            }
            (Err(said), Err(cause)) => assert!(said.contains(cause), "{said}"),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn points_and_empty_rows_are_read_only_where_the_file_settles_them() {
    let desk = Desk::start("CREATE TABLE t (shop int, amount float8, at timestamp)").await;
    let cases = [
        ("shop;amount\n1;1.234\n2;12.500", "", Err("line 2: column amount: \"1.234\" can be read")),
        ("shop,amount\n1,2\n,\n", "", Err("line 3: it has only empty fields")),
        ("at\n1700000000000", "", Err("perhaps a Unix time")),
        ("shop;amount\n1;1.234\n2;12.5", "", Ok("2 13.734")),
        ("shop;amount\n1;1.234\n2;12.500", "--decimal=comma", Ok("2 13734")),
        ("shop;amount\n1;7.251E+02", "", Ok("1 725.1")),
        ("shop,amount\n1,3\n,\n\n", "--empty-rows=keep", Ok("2 3")),
        ("shop,amount\n1,4\n,\n", "--empty-rows=skip", Ok("1 4")),
        ("shop,amount\r\n1,5\r\n,\r\n", "", Err("line 3: it has only empty fields")),
        ("shop,amount\r\n1,5\r\n,\r\n", "--empty-rows=skip", Ok("1 5")),
        ("shop;amount\n;\n1;6\n", "", Err("line 2: it has only empty fields")),
        ("shop;amount\n;\n1;6\n", "--empty-rows=keep", Ok("2 6")),
        ("amount\n1\n\n3\n", "", Err("line 3: it has only empty fields")),
        ("amount\n1\n\n3\n", "--empty-rows=keep", Ok("3 4")),
    ];
    for (content, flag, expected) in cases {
        desk.write("t.csv", content);
        let arguments = ["load", "t", "t.csv", "--again", flag];
        match (desk.run(&arguments[..4 + usize::from(!flag.is_empty())]), expected) {
            (Ok(_), Ok(sums)) => {
                assert_eq!(desk.rows("SELECT count(*), sum(amount) FROM t").await, [sums]);
                desk.client.batch_execute("TRUNCATE t").await.unwrap();
            }
            (Err(said), Err(cause)) => assert!(said.contains(cause), "{said}"),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn a_truncated_stream_forgets_its_loads() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.write("a.csv", "n\n1\n");
    desk.write("b.csv", "n\n2\n");
    desk.run(&["load", "t", "a.csv"]).unwrap();
    desk.rows("TRUNCATE t").await;
    for name in ["b.csv", "a.csv", "a.csv"] {
        desk.run(&["load", "t", name]).unwrap();
    }
    assert_eq!(desk.rows("SELECT n FROM t ORDER BY n").await, ["1", "2"]);
}

#[tokio::test]
async fn so_does_one_whose_views_keep_history_from_another() {
    let desk = Desk::start(
        "CREATE TABLE t (n int); \
         CREATE TABLE old (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day'); \
         CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM (SELECT n FROM t UNION ALL SELECT n FROM old) x",
    )
    .await;
    desk.rows("INSERT INTO old VALUES ('1970-01-01', 100)").await;
    desk.write("a.csv", "n\n1\n");
    for between in
        ["TRUNCATE t", "BEGIN; TRUNCATE t; ROLLBACK", "DELETE FROM t; COMMIT; TRUNCATE t", "FLUSH"]
    {
        desk.run(&["load", "t", "a.csv"]).unwrap();
        assert_eq!(desk.rows("FLUSH; SELECT * FROM v").await, ["101"]);
        desk.rows(between).await;
    }
}

#[tokio::test]
async fn an_edition_is_known_however_short_it_or_the_earlier_file_is() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    for (name, range, is_new) in [
        ("a.csv", 0..30, true),
        ("b.csv", 1..31, false),
        ("c.csv", 10..20, false),
        ("d.csv", 29..59, true),
        ("e.csv", 1000..21_000, true),
        ("f.csv", 1000..1040, false),
    ] {
        desk.write(name, format!("n{}", range.map(|n| format!("\n{n}")).collect::<String>()));
        let outcome = desk.run(&["load", "t", name]);
        assert_eq!(outcome.is_ok(), is_new, "{outcome:?}");
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["20060"]);
}

#[tokio::test]
async fn a_short_file_is_new_though_a_long_one_of_repeating_rows_has_them_all() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let short = (0..12).map(|day| (day * 50..(day + 1) * 50).rev().collect());
    for (day, rows) in [Vec::from_iter(0..5000)].into_iter().chain(short).enumerate() {
        let (name, rows) = (format!("{day}.csv"), rows.iter().map(|n| format!("\n{}", n % 600)));
        desk.write(&name, format!("n{}", rows.collect::<String>()));
        desk.run(&["load", "t", &name]).unwrap();
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["5600"]);
}

#[tokio::test]
async fn a_file_that_was_cut_and_loaded_again_can_grow() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let load = |range: std::ops::Range<i32>, flags: &[&str]| {
        desk.write("t.csv", format!("n{}", range.map(|n| format!("\n{n}")).collect::<String>()));
        desk.run(&[&["load", "t", "t.csv"], flags].concat()).unwrap();
    };
    for (cut, grown, sizes) in [(5..100, 5..110, "105 105"), (5..50, 5..120, "115 115")] {
        load(0..100, &["--again"]);
        desk.rows("DELETE FROM t").await;
        load(cut, &["--again"]);
        load(grown, &[]);
        assert_eq!(desk.rows("SELECT count(*), count(DISTINCT n) FROM t").await, [sizes]);
    }
}

#[tokio::test]
async fn a_file_that_the_first_release_may_have_read_otherwise_is_not_added_again() {
    let desk = Desk::start("CREATE TABLE t (remark text, n int)").await;
    // That release's samples had only rows.
    desk.write("t.csv", "remark,n\n,1\n");
    desk.run(&["load", "t", "t.csv"]).unwrap();
    desk.rows("UPDATE tidemark_loads SET sample = split_part(sample, ' ', 1)").await;
    desk.write("t.csv", "remark,n\n\"\",1\n");
    let said = desk.run(&["load", "t", "t.csv", "--null=1"]).unwrap_err();
    assert!(said.contains("from this path"), "{said}");
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["1"]);
}

#[tokio::test]
async fn a_file_whose_empty_texts_the_first_release_took_for_null_is_known() {
    let desk = Desk::start("CREATE TABLE t (remark text, n int, note text)").await;
    let load = |name: &str, empty: &str, more: &str| {
        desk.write(name, format!("remark,n,note\na,1,b\n{empty},2,c\nd,3,{empty}\n{more}"));
        desk.run(&["load", "t", name])
    };
    let forget = |marks| {
        format!(
            "UPDATE tidemark_loads SET sample = regexp_replace(sample, ' [{marks}][^ ]*', '', 'g')"
        )
    };
    load("t.csv", "", "").unwrap();
    // Format 2 told the two apart.
    desk.rows(&forget("~%#|*")).await;
    assert!(load("t.csv", "\"\"", "").unwrap_err().contains("edited"));
    desk.rows(&forget("=")).await;
    for name in ["t.csv", "copy.csv"] {
        for more in ["", "\"\",4,e\n"] {
            assert!(load(name, "\"\"", more).unwrap_err().contains("0.1.0 loaded 3 of its rows"));
        }
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["3"]);
}

#[tokio::test]
async fn a_grown_file_is_known_however_its_lines_end_now() {
    let desk = Desk::start("CREATE TABLE t (n int, kw int)").await;
    let forget = "UPDATE tidemark_loads SET sample = regexp_replace(sample, '#[0-9a-f:]+ ', '')";
    let cases = [
        ("n,kw\n1,5\n2,5\n", "n,kw\n1,5\n2,5\r\n3,5\r\n", false),
        ("n,kw\r\n1,5\r\n", "n,kw\n1,5\n2,5\n", false),
        ("n,kw\n1,5\n2,5\n", "n,kw\n1,5\n2,5\r\n3,5\r\n", true),
        ("n,kw\r\n1,5\r\n2,5\r\n\r\n", "n,kw\r\n1,5\r\n2,5\r\n3,5\r\n", true),
    ];
    for (first, grown, is_old) in cases {
        desk.rows("TRUNCATE t").await;
        desk.write("t.csv", first);
        desk.run(&["load", "t", "t.csv"]).unwrap();
        if is_old {
            desk.rows(forget).await;
        }
        for name in ["t.csv", "renamed.csv"] {
            desk.write(name, grown);
            let said = desk.run(&["load", "t", name, "--null=5"]).unwrap_err();
            assert!(said.contains("other flags"), "{said}");
        }
        assert_eq!(desk.rows("SELECT count(*) FROM t WHERE n = 1").await, ["1"]);
    }
    desk.rows("TRUNCATE t").await;
    for (name, text) in [("a.csv", "\u{feff}n,kw\n1,5\n"), ("b.csv", "\u{feff}n,kw\n1,50\n")] {
        desk.write(name, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)));
        desk.run(&["load", "t", name]).unwrap();
    }
    assert_eq!(desk.rows("SELECT sum(kw) FROM t").await, ["55"]);
}

#[tokio::test]
async fn a_rewritten_file_is_known_after_its_table_has_gained_a_column() {
    let desk = Desk::start("").await;
    let forget =
        "UPDATE tidemark_loads SET sample = regexp_replace(sample, ' [|][0-9]+ %[{][^ ]+', '')";
    let cases = [("a", "b.parquet", false), ("b", "a.csv", false), ("c", "a.parquet", true)];
    for (table, later, is_old) in cases {
        let load = |name: &str, more: &str, range: &str| {
            let columns = format!("n, nullif(n % 3, 0) AS kw{more}");
            let query = format!("SELECT {columns} FROM generate_series({range}) AS n ORDER BY n");
            desk.run(&["export", &query, name]).unwrap();
            desk.run(&["load", table, name])
        };
        desk.rows(&format!("CREATE TABLE {table} (n int, kw int)")).await;
        load("a.parquet", "", "1, 100").unwrap();
        if is_old {
            desk.rows(forget).await;
        }
        desk.rows(&format!("ALTER TABLE {table} ADD COLUMN volts int")).await;
        let said = load(later, ", 230 AS volts", "1, 110").unwrap_err();
        let cause = if is_old { "from this path" } else { "or columns" };
        assert!(said.contains(": 100 o") && said.contains(cause), "{said}");
        load("next.parquet", ", 230 AS volts", "101, 210").unwrap();
        assert_eq!(desk.rows(&format!("SELECT count(*) FROM {table}")).await, ["210"]);
    }
}

#[tokio::test]
async fn a_respelled_file_is_known_after_its_table_has_gained_a_column() {
    let desk = Desk::start("CREATE TABLE t (n int, kw float8)").await;
    let load = |rows: std::ops::Range<i32>, kw: &str| {
        let lines: String = rows.map(|n| format!("{n},{kw},230\n")).collect();
        desk.write("t.csv", format!("n,kw,volts\n{lines}"));
        desk.run(&["load", "t", "t.csv", "--skip-extra-columns"])
    };
    load(0..100, "5.50").unwrap();
    desk.rows("ALTER TABLE t ADD COLUMN volts int").await;
    let said = load(0..110, "5.5").unwrap_err();
    assert!(said.contains("100 of its rows") && said.contains("or columns"), "{said}");
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["100"]);
}

#[tokio::test]
async fn a_file_is_not_skipped_if_the_first_release_may_have_truncated_its_table() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.write("t.csv", "n\n1\n");
    desk.run(&["load", "t", "t.csv"]).unwrap();
    desk.rows("UPDATE tidemark_loads SET sample = split_part(sample, ' ', 1)").await;
    desk.rows("DELETE FROM t; INSERT INTO t VALUES (NULL)").await;
    assert!(desk.run(&["load", "t", "t.csv"]).unwrap_err().contains("was truncated since"));
    desk.run(&["load", "t", "t.csv", "--again"]).unwrap();
    assert!(desk.run(&["load", "t", "t.csv"]).unwrap().contains("are in t already"));
    assert_eq!(desk.rows("SELECT count(n) FROM t").await, ["1"]);
}

#[tokio::test]
async fn a_file_that_joins_earlier_ones_adds_none_of_them_again() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let steps = [
        ("january.csv", 0..310, "", "310 rows loaded", "310"),
        ("february.csv", 310..590, "", "280 rows loaded", "590"),
        ("quarter.csv", 0..900, "", "february.csv would be there twice", "590"),
        // What a shorter load shares with the beginning does not keep a file from growing.
        ("part.csv", 1100..1200, "", "100 rows loaded", "690"),
        ("whole.csv", 1000..1300, "--again", "300 rows loaded", "990"),
        ("whole.csv", 1000..1310, "", "the file has grown", "1000"),
    ];
    for (name, range, flag, expected, count) in steps {
        desk.write(name, format!("n{}", range.map(|n| format!("\n{n}")).collect::<String>()));
        let arguments: Vec<_> =
            ["load", "t", name].into_iter().chain(flag.split_whitespace()).collect();
        let (Ok(said) | Err(said)) = desk.run(&arguments);
        assert!(said.contains(expected), "{said}");
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, [count]);
    }
}

#[tokio::test]
async fn rows_are_known_in_any_format() {
    let columns = "n int, at timestamptz, is_even boolean, kw real, share numeric, note text";
    let desk = Desk::start(&format!("CREATE TABLE t ({columns})")).await;
    let steps = [
        ("a.csv", "1, 100", "100 rows loaded", "100"),
        ("a.parquet", "1, 100", "are in t already", "100"),
        ("a.jsonl", "1, 100", "are in t already", "100"),
        ("edited.parquet", "20, 120", "it has been edited", "100"),
        ("grown.parquet", "1, 110", "10 rows loaded into t, and 100 by another run", "110"),
        ("next.jsonl", "111, 200", "90 rows loaded", "200"),
    ];
    for (name, range, expected, count) in steps {
        let query = format!(
            "SELECT n, to_timestamp(1800000000 + n) AS at, n % 2 = 0 AS is_even, n::real AS kw, \
             n / 8.0 AS share, NULL::text AS note FROM generate_series({range}) n ORDER BY 1"
        );
        desk.run(&["export", &query, name]).unwrap();
        let (Ok(said) | Err(said)) = desk.run(&["load", "t", name]);
        assert!(said.contains(expected), "{name}: {said}");
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, [count]);
    }
}

#[tokio::test]
async fn a_load_is_still_known_by_the_digest_of_its_spelling() {
    let desk = Desk::start("CREATE TABLE t (at timestamp)").await;
    desk.write("t.csv", "at\n2027-01-01T12:00\n");
    desk.run(&["load", "t", "t.csv"]).unwrap();
    let digest = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(b"2027-01-01T12:00\n"));
    assert_eq!(desk.rows("SELECT digest FROM tidemark_loads").await, [digest]);
    // As a release that recorded no values left it.
    desk.rows("UPDATE tidemark_loads SET sample = regexp_replace(sample, ' [~%][^ ]*', '', 'g')")
        .await;
    desk.write("t.csv", "at\n2027-01-01T12:00\n2027-01-01T13:00\n");
    assert!(desk.run(&["load", "t", "t.csv"]).unwrap().contains("the file has grown"));
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["2"]);
}

#[tokio::test]
async fn a_quote_or_a_comma_that_would_change_a_value_is_read_or_refused() {
    let desk = Desk::start("CREATE TABLE t (note text, span interval)").await;
    let cases: [(&str, &str, Result<&str, &str>); _] = [
        ("note\n\"hums\nfine\n5\" pipe\n", "", Err("line 2: field 1 begins with a quote that is")),
        ("note\n\"A\" phase\n", "", Err("closed in the middle of its text")),
        ("note\n\"A\" \"B\"\n", "", Err("closed in the middle of its text")),
        ("note\n\"say \\\"hi\\\"\"\n", "", Err("closed in the middle of its text")),
        ("note,x\na,\"b\nc,5\" d\n", "--skip-extra-columns", Err("closed on a later line")),
        ("note,x\na,\"b\" c\n", "--skip-extra-columns", Ok("a")),
        ("\"Big\" title\nnote\n5\" pipe\n", "", Ok("5\" pipe")),
        ("note,span\r\n\"\"\"a\"\"\nb\",\"1 h\" \r\n", "", Ok("\"a\"\nb 01:00:00")),
        ("note;span\na;1,5 h\nb;0,25 h\n", "--decimal=comma", Ok("a 01:30:00|b 00:15:00")),
        ("note;span\na;1,5 h\nb;0:00:12,500\n", "", Ok("a 01:30:00|b 00:00:12.5")),
        ("note;span\na;1 day, 0:00:01.500\n", "--decimal=comma", Ok("a 1 day 00:00:01.5")),
        ("note;span\na;1 day,2 h\nb;1.5 h\n", "", Ok("a 1 day 02:00:00|b 01:30:00")),
        ("note;span\na;1,500 h\n", "--decimal=point", Ok("a 1500:00:00")),
        ("note;span\na;1,500 h\n", "", Err("can be read in two ways")),
        ("note;span\na;1.500 h\n", "--decimal=comma", Err("can be read in two ways")),
        ("note;span\na;1,5 h\n", "--decimal=point", Err("another decimal mark")),
        ("note;span\na;1 500,5 h\nb;-2\u{a0}000 h\n", "", Ok("a 1500:30:00|b -2000:00:00")),
        ("note;span\na;2 days 1'000'000 s\n", "", Ok("a 2 days 277:46:40")),
        (
            "note;span\na;1 100:00:00\nb;0-2 300 days\n",
            "",
            Ok("a 1 day 100:00:00|b 2 mons 300 days"),
        ),
        ("note,x\na,b\nnote,span\n", "--skip-extra-columns", Err("both line 1 and line 3")),
        ("Note,\nnote,span\na,1 h\n", "--skip-extra-columns", Ok("a 01:00:00")),
    ];
    for (content, flags, expected) in cases {
        desk.write("t.csv", content);
        let arguments = ["load", "t", "t.csv"].into_iter().chain(flags.split_whitespace());
        let outcome = desk.run(&arguments.collect::<Vec<_>>());
        let sql = "SELECT note || coalesce(' ' || span::text, '') FROM t ORDER BY 1";
        let rows = desk.rows(sql).await.join("|");
        match (outcome, expected) {
            (Ok(_), Ok(values)) => assert_eq!(rows, values),
            (Err(said), Err(cause)) => assert!(said.contains(cause) && rows.is_empty(), "{said}"),
            other => panic!("{content:?}: {other:?}"),
        }
        desk.rows("TRUNCATE t").await;
    }
}

impl Desk {
    fn load_numbers(
        &self,
        name: &str,
        numbers: impl Iterator<Item = u64>,
        flags: &[&str],
    ) -> Result<String, String> {
        self.write(name, format!("n{}", numbers.map(|n| format!("\n{n}")).collect::<String>()));
        self.run(&[&["load", "t", name], flags].concat())
    }
}

#[tokio::test]
async fn a_part_of_an_earlier_load_is_known_whatever_their_sizes() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.load_numbers("month.csv", 0..20_000, &[]).unwrap();
    desk.load_numbers("month.csv", 0..100_000, &[]).unwrap();
    for (part, step) in [
        (1000..2000, 1),
        (99_980..100_000, 1),
        (5..100_000, 997),
        // These only meet it.
        (99_900..130_000, 1),
        (99_900..101_000, 1),
    ] {
        let outcome = desk.load_numbers("part.csv", part.clone().step_by(step), &[]);
        assert!(outcome.is_err_and(|said| said.contains("would be there twice")), "{part:?}");
    }
    desk.load_numbers("new.csv", 100_000..100_020, &[]).unwrap();
    // A part that was accepted can grow.
    desk.load_numbers("part.csv", 1000..2000, &["--again"]).unwrap();
    desk.load_numbers("part.csv", (1000..2000).chain(200_000..200_100), &[]).unwrap();
    assert_eq!(desk.rows("SELECT count(*), count(DISTINCT n) FROM t").await, ["101120 100120"]);
    let samples = "SELECT count(*) FROM tidemark_loads WHERE table_id LIKE '% values'";
    assert_eq!(desk.rows(samples).await, ["2"]);
}

#[tokio::test]
async fn files_whose_rows_are_alike_by_chance_are_new() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let draw = |n: u64| xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes());
    for day in 0..16 {
        let rows =
            (0..if day % 2 == 0 { 5000 } else { 200 }).map(|n| draw(day * 5000 + n) % 200_000);
        desk.load_numbers(&format!("drawn{day}.csv"), rows, &[]).unwrap();
    }
    // Each meter has one row a day, and a few of them stand still.
    for day in 1..4 {
        let rows = (0..5000).map(|n| 1_000_000 + n * 10 + if n % 500 == 0 { 0 } else { day });
        desk.load_numbers(&format!("meters{day}.csv"), rows, &[]).unwrap();
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["56600"]);
}

#[tokio::test]
async fn one_row_of_a_path_is_known_in_another_spelling() {
    let desk = Desk::start("CREATE TABLE t (n numeric, span interval)").await;
    let load = |numbers: std::ops::Range<i32>, rest: &str| {
        let rows: String = numbers.map(|n| format!("\n{n}{rest}")).collect();
        desk.write("t.csv", format!("n,span{rows}"));
        desk.run(&["load", "t", "t.csv"])
    };
    load(0..5000, ".5,1 days 00:00:00").unwrap();
    assert!(load(0..5000, ".5,24:00:00").unwrap().contains("are in t already"));
    assert!(load(4999..10_000, ".50,1 day").unwrap_err().contains("edited"));
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["5000"]);
}

#[tokio::test]
async fn what_a_path_held_before_is_remembered_unless_it_is_known_to_be_deleted() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.load_numbers("today.csv", 0..100, &[]).unwrap();
    desk.load_numbers("today.csv", 100..200, &["--again"]).unwrap();
    let said = desk.load_numbers("week.csv", (100..200).chain(0..100), &[]).unwrap_err();
    assert!(said.contains("today.csv would be there twice"), "{said}");

    desk.load_numbers("cut.csv", 1000..1100, &[]).unwrap();
    desk.rows("DELETE FROM t WHERE n BETWEEN 1000 AND 1049").await;
    desk.load_numbers("cut.csv", 1000..1050, &["--again"]).unwrap();
    let said = desk.load_numbers("cut.csv", 1000..1101, &[]).unwrap_err();
    assert!(said.contains("cut.csv would be there twice"), "{said}");
    desk.load_numbers("cut.csv", (1000..1050).chain(2000..2010), &[]).unwrap();
    assert_eq!(desk.rows("SELECT count(*), count(DISTINCT n) FROM t").await, ["310 310"]);
}
