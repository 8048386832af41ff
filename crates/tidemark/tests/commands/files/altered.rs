//! A file is known whatever its table has become, and whatever the table fills in.

use std::ops::Range;

use itertools::{Itertools, iproduct};

use super::Desk;

impl Desk {
    /// Writes some fields of numbered rows, as CSV or JSON Lines.
    fn write_rows(&self, name: &str, fields: &[&str], numbers: Range<u32>) {
        let value = |field: &str, n: u32| match field {
            "n" => n.to_string(),
            "kw" => format!("{}.123456789", n % 97),
            "day" => "2027-01-05".into(),
            _ => format!("{field}{n}"),
        };
        let csv = |n| fields.iter().map(|it| value(it, n)).join(",");
        let json = |n| fields.iter().map(|it| format!("{it:?}: {:?}", value(it, n))).join(",");
        let lines = match name.ends_with(".csv") {
            true => [fields.join(",")].into_iter().chain(numbers.map(csv)).join("\n"),
            false => numbers.map(|n| format!("{{{}}}", json(n))).join("\n"),
        };
        self.write(name, lines + "\n");
    }

    fn load_rows(
        &self,
        name: &str,
        fields: &[&str],
        numbers: Range<u32>,
    ) -> Result<String, String> {
        self.write_rows(name, fields, numbers);
        self.run(&["load", "t", name, "--skip-extra-columns"])
    }
}

const FORGET_SHAPES: &str =
    "UPDATE tidemark_loads SET sample = regexp_replace(sample, ' %[{][^ ]*', '')";
const COUNTS: &str = "SELECT count(*), count(DISTINCT n) FROM t";

#[tokio::test]
async fn after_any_change_of_its_table_a_file_adds_only_its_new_rows() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let create = "DROP TABLE t; CREATE TABLE t (unused int, tag text, n int, kw real, day date)";
    // Each with whether that also goes for a load by 0.3.0, which recorded no columns.
    let changes = [
        ("DROP unused", true),
        ("DROP unused, ADD spare int", true),
        ("ADD spare int DEFAULT 7", true),
        ("DROP tag", false),
        ("DROP day, DROP unused", false),
        ("ALTER kw TYPE float8", true),
        ("ALTER day TYPE timestamp", true),
        ("ALTER n TYPE numeric, DROP tag", false),
    ];
    for ((change, holds_for_old), is_old) in iproduct!(changes, [false, true]) {
        if is_old && !holds_for_old {
            continue;
        }
        let load = |name, numbers| desk.load_rows(name, &["tag", "n", "kw", "day"], numbers);
        desk.client.batch_execute(create).await.unwrap();
        load("first.csv", 0..500).unwrap();
        if is_old {
            desk.rows(FORGET_SHAPES).await;
        }
        desk.rows(&format!("ALTER TABLE t {change}")).await;
        assert!(load("first.csv", 0..500).unwrap().contains("already"), "{change}");
        assert!(load("same.jsonl", 0..500).unwrap().contains("already"), "{change}");
        assert!(load("meets.csv", 400..900).unwrap_err().contains("twice"), "{change}");
        assert!(load("grown.jsonl", 0..600).unwrap().contains(" 100 rows"), "{change}");
        assert!(load("new.csv", 600..1000).unwrap().contains(" 400 rows"), "{change}");
        assert_eq!(desk.rows(COUNTS).await, ["1000 1000"], "{change}");
    }
}

#[tokio::test]
async fn loaded_rows_are_refused_when_they_come_with_a_further_column() {
    let desk =
        Desk::start("CREATE TABLE t (tag text DEFAULT gen_random_uuid()::text, n int)").await;
    desk.load_rows("first.csv", &["n"], 0..500).unwrap();
    desk.rows("ALTER TABLE t ADD note text").await;
    for (field, numbers) in iproduct!(["tag", "note"], [0..500, 0..600, 100..600]) {
        let refusal = desk.load_rows("other.jsonl", &["n", field], numbers).unwrap_err();
        assert!(refusal.contains("twice"), "{refusal}");
    }
    desk.load_rows("new.csv", &["n", "tag", "note"], 500..600).unwrap();
    assert_eq!(desk.rows(COUNTS).await, ["600 600"]);
}

#[tokio::test]
async fn rows_whose_keys_the_table_makes_up_are_saved_once() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let keys = [
        ("id uuid PRIMARY KEY DEFAULT gen_random_uuid()", " 100 rows"),
        ("at timestamptz DEFAULT now(), PRIMARY KEY (n, at)", " 100 rows"),
        // With a constant, rows replace themselves, so all are sent again.
        ("site text DEFAULT 'a(b)', PRIMARY KEY (n, site)", " 600 rows"),
        ("site text DEFAULT current_user, PRIMARY KEY (n, site)", " 600 rows"),
    ];
    for (key, added) in keys {
        let create = format!("DROP TABLE t; CREATE TABLE t (n int, {key})");
        desk.client.batch_execute(&create).await.unwrap();
        let load = |numbers| desk.load_rows("t.csv", &["n"], numbers).unwrap();
        assert_eq!(load(0..500), "t.csv: 500 rows loaded into t");
        load(0..500);
        assert!(load(0..600).contains(added), "{key}");
        assert_eq!(desk.rows(COUNTS).await, ["600 600"], "{key}");
    }
}

#[tokio::test]
async fn documents_arrays_and_uuids_are_known_in_any_spelling() {
    let desk = Desk::start("CREATE TABLE t (n int, a jsonb, b float8[], c uuid, d text[])").await;
    let row =
        r#"1,"{""z"":1,""a"":""\n""}","{1.0,2.50}",ABC00000000000000000000000000001,"{""x""}""#;
    desk.write("t.csv", format!("n,a,b,c,d\n{row}\n"));
    desk.run(&["load", "t", "t.csv"]).unwrap();
    for name in ["again.parquet", "again.csv"] {
        desk.run(&["export", "t", name]).unwrap();
        assert!(desk.run(&["load", "t", name]).unwrap().contains("already"));
    }
    assert_eq!(desk.rows(COUNTS).await, ["1 1"]);
}

#[tokio::test]
async fn times_are_known_as_their_columns_round_them() {
    let table = "CREATE TABLE t (n int, a timestamptz(0), b timestamp(2), c time(1))";
    let desk = Desk::start(table).await;
    desk.write(
        "t.csv",
        "n,a,b,c\n1,2027-01-05T12:00:00.750Z,2027-01-05 12:00:00.125,12:00:00.25\n",
    );
    desk.run(&["load", "t", "t.csv"]).unwrap();
    for name in ["again.parquet", "again.csv", "again.jsonl"] {
        desk.run(&["export", "t", name]).unwrap();
        assert!(desk.run(&["load", "t", name]).unwrap().contains("already"), "{name}");
    }
    assert_eq!(desk.rows(COUNTS).await, ["1 1"]);
}

#[tokio::test]
async fn of_two_files_that_meet_and_are_loaded_at_once_one_is_refused() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.write_rows("a.csv", &["n"], 0..200_000);
    desk.write_rows("b.csv", &["n"], 199_000..399_000);
    let loads = ["a.csv", "b.csv"].map(|it| desk.command(&["load", "t", it]).spawn().unwrap());
    let [a, b] = loads.map(|mut it| it.wait().unwrap().success());
    assert_ne!(a, b);
    assert_eq!(desk.rows(COUNTS).await, ["200000 200000"]);
}

#[tokio::test]
async fn a_required_column_with_a_default_rules_out_no_empty_row() {
    let desk = Desk::start("CREATE TABLE t (n int, m int, at date NOT NULL DEFAULT now())").await;
    desk.write("t.csv", "n,m\n1,1\n,\n");
    assert!(desk.run(&["load", "t", "t.csv"]).unwrap_err().contains("--empty-rows"));
    desk.run(&["load", "t", "t.csv", "--empty-rows=keep"]).unwrap();
    assert_eq!(desk.rows(COUNTS).await, ["2 1"]);
}

#[tokio::test]
async fn rows_that_spell_out_their_default_are_known_and_those_with_another_value_are_new() {
    let desk = Desk::start("CREATE TABLE t (n int, rate numeric(4,2) DEFAULT 1)").await;
    desk.load_rows("first.csv", &["n"], 1..101).unwrap();
    for (rate, name, said) in
        [(1, "a.csv", "already"), (1, "a.parquet", "already"), (2, "b.csv", "100 rows loaded")]
    {
        let query = format!("SELECT n, {rate}.0 AS rate FROM generate_series(1, 100) n ORDER BY n");
        desk.run(&["export", &query, name]).unwrap();
        assert!(desk.run(&["load", "t", name]).unwrap().contains(said), "{name}");
    }
    assert_eq!(desk.rows(COUNTS).await, ["200 100"]);
}

#[tokio::test]
async fn a_file_may_grow_by_rows_that_fill_further_columns() {
    let desk =
        Desk::start("CREATE TABLE t (n int, q int DEFAULT 1, at timestamp DEFAULT now())").await;
    let mut text = String::new();
    for (n, more) in ["", r#","q":3"#, r#","at":"2027-01-05""#, r#","added":1"#].iter().enumerate()
    {
        text += &format!("{{\"n\":{n}{more}}}\n");
        desk.write("t.jsonl", &text);
        assert!(desk.run(&["load", "t", "t.jsonl"]).unwrap().contains(" 1 rows loaded"));
        desk.rows("ALTER TABLE t ADD IF NOT EXISTS added int").await;
    }
    assert_eq!(desk.rows(COUNTS).await, ["4 4"]);
}

#[tokio::test]
async fn an_again_that_is_refused_leaves_the_earlier_loads_known() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.load_rows("a.csv", &["n"], 0..5).unwrap();
    desk.write("bad.csv", "n\nx\n");
    desk.run(&["load", "t", "a.csv", "bad.csv", "--again"]).unwrap_err();
    desk.run(&["load", "t", "a.csv"]).unwrap();
    assert_eq!(desk.rows(COUNTS).await, ["5 5"]);
}

#[tokio::test]
async fn a_file_whose_generated_keys_an_earlier_release_did_not_count_is_refused() {
    let desk =
        Desk::start("CREATE TABLE t (n int, id uuid PRIMARY KEY DEFAULT gen_random_uuid())").await;
    desk.load_rows("a.csv", &["n"], 0..5).unwrap();
    desk.rows(&format!("{FORGET_SHAPES}, rows_saved = 0")).await;
    assert!(desk.run(&["load", "t", "a.csv"]).unwrap_err().contains("an earlier release"));
    assert_eq!(desk.rows(COUNTS).await, ["5 5"]);
}

#[tokio::test]
async fn a_load_by_an_earlier_release_is_known_between_any_drops() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    for earlier in ["a", "b", "c"].into_iter().powerset() {
        desk.rows("DROP TABLE t; CREATE TABLE t (a int, n int, b int, c int, tag text)").await;
        for column in &earlier {
            desk.rows(&format!("ALTER TABLE t DROP {column}")).await;
        }
        desk.load_rows("a.csv", &["n", "tag"], 0..100).unwrap();
        desk.rows(FORGET_SHAPES).await;
        desk.rows("ALTER TABLE t DROP IF EXISTS a, DROP IF EXISTS b, DROP IF EXISTS c").await;
        // A load from between two drops is only found in the table.
        if let Err(refusal) = desk.load_rows("a.jsonl", &["n", "tag"], 0..120) {
            assert!(refusal.contains("twice") && (1..3).contains(&earlier.len()), "{refusal}");
            desk.load_rows("rest.jsonl", &["n", "tag"], 100..120).unwrap();
        }
        assert!(desk.load_rows("b.csv", &["n", "tag"], 30..90).unwrap_err().contains("twice"));
        desk.load_rows("b.csv", &["n", "tag"], 120..200).unwrap();
        assert_eq!(desk.rows(COUNTS).await, ["200 200"], "{earlier:?}");
    }
}

#[tokio::test]
async fn a_load_by_the_first_release_is_known_though_a_file_fills_columns_that_came_later() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let all = ["n", "tag", "note"];
    for width in [1, 2] {
        let columns = all[..width].iter().map(|it| format!("{it} text")).join(", ");
        desk.rows(&format!("DROP TABLE t; CREATE TABLE t ({columns})")).await;
        desk.load_rows("a.csv", &all, 0..100).unwrap();
        // It recorded only hashes of rows as they were spelled.
        desk.rows(
            "UPDATE tidemark_loads SET sample = regexp_replace(sample, ' [^0-9a-f][^ ]*', '', 'g')",
        )
        .await;
        desk.rows("ALTER TABLE t ADD IF NOT EXISTS tag text, ADD note text").await;
        for rows in [0..100, 0..150] {
            assert!(desk.load_rows("b.jsonl", &all, rows).unwrap_err().contains("twice"));
        }
        desk.load_rows("b.jsonl", &all, 100..200).unwrap();
        assert_eq!(desk.rows(COUNTS).await, ["200 200"]);
    }
}

#[tokio::test]
async fn a_field_goes_on_filling_a_column_that_is_renamed() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    for (key, format) in iproduct!(["", "PRIMARY KEY"], ["csv", "jsonl", "parquet"]) {
        desk.rows(&format!("DROP TABLE t; CREATE TABLE t (n int {key}, kw int)")).await;
        let load = |n: i32, fields: &str| {
            let name = format!("{n}.{format}");
            desk.run(&["export", &format!("SELECT {n} AS n, {fields}, 0 AS extra"), &name])
                .unwrap();
            desk.run(&["load", "t", &name, "--skip-extra-columns"]).unwrap();
        };
        load(1, "1 AS kw");
        desk.rows("ALTER TABLE t RENAME kw TO kw2").await;
        load(1, "1 AS kw");
        load(2, "2 AS \"KW\"");
        load(3, "0 AS kw, 3 AS kw2");
        desk.rows("ALTER TABLE t RENAME kw2 TO power").await;
        load(1, "1 AS kw");
        load(4, "4 AS kw2");
        // A name means the column that has had it last.
        desk.rows("ALTER TABLE t ADD kw int").await;
        load(5, "0 AS kw, 5 AS power");
        desk.rows("ALTER TABLE t DROP kw").await;
        load(6, "0 AS kw");
        let expected = ["1 1", "2 2", "3 3", "4 4", "5 5", "6 -1"];
        let rows = desk.rows("SELECT n, coalesce(power, -1) FROM t ORDER BY n").await;
        assert_eq!(rows, expected, "{key} {format}");
    }
}

#[tokio::test]
async fn a_load_by_a_former_name_is_known_after_the_next_change() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    for change in ["DROP power", "ADD kw real"] {
        desk.rows("DROP TABLE t; CREATE TABLE t (kw real, n int)").await;
        desk.load_rows("0.csv", &["n", "kw"], 0..100).unwrap();
        desk.rows("ALTER TABLE t RENAME kw TO power").await;
        desk.load_rows("1.csv", &["n", "kw"], 100..200).unwrap();
        desk.rows(&format!("ALTER TABLE t {change}")).await;
        for rows in [0..100, 100..200] {
            let said = desk.load_rows("copy.jsonl", &["n", "kw"], rows);
            assert!(said.unwrap().contains("already"), "{change}");
        }
        desk.load_rows("2.csv", &["n", "kw"], 200..300).unwrap();
        assert_eq!(desk.rows(COUNTS).await, ["300 300"], "{change}");
    }
    desk.write("both.csv", "n,kw,power\n300,1,2\n");
    desk.run(&["load", "t", "both.csv"]).unwrap();
}

#[tokio::test]
async fn new_rows_are_not_taken_for_old_ones_without_a_column_that_is_still_there() {
    let desk = Desk::start("CREATE TABLE t (n int, kw int, unused int)").await;
    let load = |day: i32, blanks: Range<i32>| {
        let kw = |n| if blanks.contains(&n) { String::new() } else { (n + day).to_string() };
        let lines = (0..300).map(|n| format!("{n},{}\n", kw(n))).join("");
        desk.write(&format!("{day}.csv"), format!("n,kw\n{lines}"));
        desk.run(&["load", "t", &format!("{day}.csv")]).unwrap();
    };
    load(1, 0..0);
    desk.rows("ALTER TABLE t DROP unused").await;
    load(2, 250..300);
    load(3, 0..50);
    // But 0.1.0 may have saved any value as NULL, so there the user must say.
    desk.rows("TRUNCATE t").await;
    load(4, 270..300);
    desk.rows(
        "UPDATE tidemark_loads SET sample = regexp_replace(sample, ' [^0-9a-f][^ ]*', '', 'g')",
    )
    .await;
    let lines = (0..300).map(|n| format!("{n},{}\n", n + 5)).join("");
    desk.write("5.csv", format!("n,kw\n{lines}"));
    assert!(desk.run(&["load", "t", "5.csv"]).unwrap_err().contains("say --new"));
    desk.run(&["load", "t", "5.csv", "--new"]).unwrap();
    assert_eq!(desk.rows(COUNTS).await, ["600 300"]);
}

#[tokio::test]
async fn a_former_name_is_known_without_a_record_of_it() {
    let desk = Desk::start("CREATE TABLE t (n int); CREATE USER ann PASSWORD 'a'").await;
    let url = desk.cluster.nodes[0].url_for("ann", "a");
    desk.write("a.csv", "n,kw,extra\n1,5,0\n");
    desk.write("b.csv", "n,kw,extra\n2,7,0\n");
    let forgettings = ["TRUNCATE t", FORGET_SHAPES, "DELETE FROM tidemark_loads"];
    for (key, forget) in iproduct!(["", "PRIMARY KEY"], forgettings) {
        desk.rows(&format!("DROP TABLE t; CREATE TABLE t (n int {key}, kw int)")).await;
        desk.run(&["load", "t", "a.csv", "--skip-extra-columns"]).unwrap();
        desk.rows("GRANT INSERT ON t TO ann; GRANT ALL ON tidemark_loads TO ann").await;
        desk.rows("ALTER TABLE t RENAME kw TO power").await;
        desk.rows("ALTER TABLE t ALTER power TYPE bigint").await;
        desk.rows(forget).await;
        desk.run(&["load", "t", "b.csv", "--skip-extra-columns", "--connect", &url]).unwrap();
        assert_eq!(desk.rows("SELECT * FROM t WHERE n = 2").await, ["2 7"], "{key} {forget}");
    }
}

#[tokio::test]
async fn a_name_means_the_column_that_has_had_it_last() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.write("t.csv", "n,kw\n1,5\n");
    for (changes, expected) in [
        (&["RENAME kw TO a", "RENAME a TO b"][..], r#"{"n":1,"b":5}"#),
        (&["RENAME kw TO a", "ADD kw int"], r#"{"n":1,"a":null,"kw":5}"#),
        (&["RENAME kw TO a", "ADD kw int", "DROP kw"], r#"{"n":1,"a":null}"#),
        (&["RENAME kw TO a", "ADD kw int", "RENAME kw TO b"], r#"{"n":1,"a":null,"b":5}"#),
        (&["RENAME kw TO a", "DROP a", "ADD a int"], r#"{"n":1,"a":null}"#),
        (&["DROP kw", "ADD kw int", "RENAME kw TO a"], r#"{"n":1,"a":5}"#),
    ] {
        desk.rows("DROP TABLE t; CREATE TABLE t (n int, kw int)").await;
        for change in changes {
            desk.rows(&format!("ALTER TABLE t {change}")).await;
        }
        desk.run(&["load", "t", "t.csv", "--skip-extra-columns"]).unwrap();
        desk.rows("FLUSH").await;
        let rows = desk.run(&["export", "t", "-", "--format=jsonl"]).unwrap();
        assert_eq!(rows.lines().find(|it| it.starts_with('{')), Some(expected), "{changes:?}");
    }
}

#[tokio::test]
async fn a_load_by_an_earlier_release_is_known_between_any_widenings() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let changes = ["kw TYPE float8", "cost TYPE numeric(9,4)", "day TYPE timestamp"];
    let load = |name: &str, numbers: Range<u32>, zero: &str| {
        let line = |n| format!("{n},{n}.123456789{zero},1.23456{zero},2027-01-05 12:00\n");
        desk.write(name, format!("n,kw,cost,day\n{}", numbers.map(line).join("")));
        desk.run(&["load", "t", name])
    };
    for done in 0..=changes.len() {
        desk.rows("DROP TABLE t; CREATE TABLE t (n int, kw real, cost numeric(4,1), day date)")
            .await;
        for change in &changes[..done] {
            desk.rows(&format!("ALTER TABLE t ALTER {change}")).await;
        }
        load("a.csv", 0..500, "").unwrap();
        desk.rows(FORGET_SHAPES).await;
        for change in &changes[done..] {
            desk.rows(&format!("ALTER TABLE t ALTER {change}")).await;
        }
        // The table lacks digits that this spelling may have added.
        let respelled = load("b.csv", 0..500, "0");
        assert_eq!(respelled.is_ok(), done == changes.len(), "{done}: {respelled:?}");
        assert_eq!(desk.rows(COUNTS).await, ["500 500"], "{done}");
        assert!(load("meets.csv", 450..900, "0").unwrap_err().contains("twice"), "{done}");
        assert!(load("a.csv", 0..500, "").unwrap().contains("already"), "{done}");
        assert!(load("a.csv", 0..600, "").unwrap().contains(" 100 rows"), "{done}");
        assert!(load("new.csv", 600..1000, "0").unwrap().contains(" 400 rows"), "{done}");
        // No former type holds these.
        desk.write("large.csv", "n,kw,cost,day\n1000,1e300,12345.6789,2027-01-05 12:00:01\n");
        desk.run(&["load", "t", "large.csv"]).unwrap();
        assert_eq!(desk.rows(COUNTS).await, ["1001 1001"], "{done}");
    }
}

#[tokio::test]
async fn a_folder_goes_on_loading_after_a_column_is_replaced() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    for (of, drops) in iproduct!(["text", "float8"], [true, false]) {
        desk.rows(&format!("DROP TABLE t; CREATE TABLE t (kw {of}, n int)")).await;
        let load = |name, numbers| desk.load_rows(name, &["n", "kw"], numbers);
        load("a.csv", 0..100).unwrap();
        desk.rows("ALTER TABLE t RENAME kw TO old").await;
        desk.rows("ALTER TABLE t ADD kw numeric(8,2)").await;
        desk.rows("UPDATE t SET kw = old::numeric").await;
        if drops {
            desk.rows("ALTER TABLE t DROP old").await;
        } else {
            // One of these fields was never loaded.
            let lines = (0..100).map(|n| format!("{n},{}.123456789,7\n", n % 97)).join("");
            desk.write("both.csv", format!("n,old,kw\n{lines}"));
            assert!(desk.run(&["load", "t", "both.csv"]).unwrap_err().contains("twice"), "{of}");
        }
        assert!(load("a.csv", 0..100).unwrap().contains("already"), "{of} {drops}");
        assert!(load("a.csv", 0..150).unwrap().contains(" 50 rows"), "{of} {drops}");
        assert!(load("b.csv", 150..200).unwrap().contains(" 50 rows"), "{of} {drops}");
        let counts = desk.rows("SELECT count(*), count(DISTINCT n), count(kw) FROM t").await;
        assert_eq!(counts, ["200 200 200"], "{of} {drops}");
    }
}

#[tokio::test]
async fn a_file_is_refused_if_only_the_table_shows_its_rows_unless_it_is_said_to_be_new() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let swap =
        "ALTER TABLE t RENAME a TO z; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME z TO b";
    // The load is of 0.3.0, and came between two drops and before a widening.
    let widen = format!("{FORGET_SHAPES}; COMMIT; ALTER TABLE t DROP a, ALTER kw TYPE float8");
    for change in ["ALTER TABLE t DROP a", swap, &widen] {
        desk.rows("DROP TABLE t; CREATE TABLE t (gone int, n int, a text, b text, kw real)").await;
        desk.rows("ALTER TABLE t DROP gone").await;
        let load = |name: &str, numbers: Vec<u32>, flags: &[&str]| {
            let lines = numbers.into_iter().map(|n| format!("{n},a{n},b{n},{n}.123456789\n"));
            let fields =
                if name == "all.csv" || !change.contains("DROP") { "n,a" } else { "n,other" };
            desk.write(name, format!("{fields},b,kw\n{}", lines.format("")));
            desk.run(&[&["load", "t", name, "--skip-extra-columns"], flags].concat())
        };
        load("all.csv", (0..400).collect(), &[]).unwrap();
        desk.rows(change).await;
        let part = || (100..300).rev().collect();
        assert!(load("part.csv", part(), &[]).unwrap_err().contains("say --new"), "{change}");
        load("next.csv", (400..500).collect(), &[]).unwrap();
        assert_eq!(desk.rows(COUNTS).await, ["500 500"], "{change}");
        for _ in 0..2 {
            load("part.csv", part(), &["--new"]).unwrap();
        }
        assert_eq!(desk.rows(COUNTS).await, ["700 500"], "{change}");
    }
}
