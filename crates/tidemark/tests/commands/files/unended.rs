//! A last line without its end is loaded, and put right if it goes on.

use super::Desk;

impl Desk {
    fn load_text(&self, name: &str, text: &str) -> Result<String, String> {
        self.write(name, text);
        self.run(&["load", "t", name, "--time-zone=Europe/Oslo"])
    }
}

#[tokio::test]
async fn a_file_that_is_loaded_as_it_is_written_ends_as_if_it_were_loaded_once() {
    let columns = "at timestamptz, \"a note\" varchar(9), cost numeric(4,1), unused bool, kw real";
    let desk = Desk::start(&format!("CREATE TABLE t ({columns})")).await;
    desk.rows("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(kw), min(kw) FROM t").await;
    let start = "2027-01-05 10:00,\"ø'\\t\n\",1.25,";
    // The half rows are equal to whole ones, which stay.
    let mut text = format!("at,a note,cost,kw\n{start}\n{start}2\n{start}2\n{start}");
    for more in ["", "2", "31.", "5", &format!("\n{start}-1"), "e-1\n"] {
        text += more;
        desk.load_text("t.csv", &text).unwrap();
    }
    assert!(desk.load_text("t.csv", &text).unwrap().contains("these 5 rows are in t already"));
    let values = desk.rows("SELECT coalesce(kw, 0) FROM t ORDER BY 1").await;
    assert_eq!(values, ["-0.1", "0", "2", "2", "231.5"]);
    assert_eq!(desk.rows("TABLE v").await, ["5 235.4 -0.1"]);
}

#[tokio::test]
async fn only_a_line_that_had_no_end_and_goes_on_is_put_right() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let cases: [(&[_], &str); _] = [
        (&[("a.part", "1 2", true), ("a.csv", "1 23 4", true), ("a.part", "1 2", false)], "1 4 23"),
        (&[("a.csv", "1 2", true), ("a.csv", "1 23", true), ("b.csv", "1 24", false)], "1 23"),
        (&[("a.csv", "2", true), ("a.csv", "23", true)], "23"),
        (&[("a.csv", "2", true), ("b.csv", "23", true)], "2 23"),
        (&[("a.csv", "1 2 ", true), ("a.csv", "1 23 ", false)], "1 2"),
        (&[("a.csv", "1 2", true), ("a.csv", "1 32", false)], "1 2"),
        (&[("a.csv", "1 2", true), ("b.csv", "1 2 3", true), ("c.csv", "1 24", false)], "1 2 3"),
    ];
    for (steps, expected) in cases {
        desk.rows("TRUNCATE t").await;
        for (name, lines, is_loaded) in steps {
            let said = desk.load_text(name, &format!("n {lines}").replace(' ', "\n"));
            assert_eq!(said.is_ok(), *is_loaded, "{lines}: {said:?}");
        }
        assert_eq!(desk.rows("SELECT n FROM t ORDER BY n").await.join(" "), expected);
    }
}

#[tokio::test]
async fn half_a_key_leaves_no_row_behind() {
    let desk = Desk::start("CREATE TABLE t (id int PRIMARY KEY, kw int)").await;
    for text in ["kw,id\n5,1\n6,2", "kw,id\n5,1\n6,23\n7,1", "kw,id\n5,1\n6,23\n7,14\n"] {
        desk.load_text("t.csv", text).unwrap();
    }
    assert_eq!(desk.rows("SELECT * FROM t ORDER BY id").await, ["1 5", "14 7", "23 6"]);
}

#[tokio::test]
async fn a_row_that_cannot_be_put_right_refuses_the_file() {
    let desk = Desk::start("CREATE TABLE t (n int); CREATE USER ann PASSWORD 'a'").await;
    let url = desk.cluster.nodes[0].url_for("ann", "a");
    let load = || desk.run(&["load", "t", "t.csv", "--connect", &url]);
    desk.load_text("t.csv", "n\n1\n2").unwrap();
    desk.rows("GRANT INSERT ON t TO ann; GRANT ALL ON tidemark_loads TO ann").await;
    desk.write("t.csv", "n\n1\n23\n4");
    let refusal = load().unwrap_err();
    assert_eq!(desk.rows("SELECT n FROM t ORDER BY n").await, ["1", "2"]);
    desk.rows(&format!("{} TO ann", refusal.split_once("needs ").expect(&refusal).1)).await;
    assert!(load().unwrap().contains("has been put right"));

    desk.rows("UPDATE t SET n = 45 WHERE n = 4").await;
    assert!(desk.load_text("t.csv", "n\n1\n23\n45\n").unwrap_err().contains("cannot be put right"));
    assert_eq!(desk.rows("SELECT n FROM t ORDER BY n").await, ["1", "23", "45"]);
}

#[tokio::test]
async fn a_half_row_is_put_right_beside_defaults_and_documents() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let keys = ["", ", PRIMARY KEY (n)", ", id uuid PRIMARY KEY DEFAULT gen_random_uuid()"];
    for key in keys {
        let create =
            format!("DROP TABLE t; CREATE TABLE t (doc json, n int, q int DEFAULT 7{key})");
        desk.client.batch_execute(&create).await.unwrap();
        desk.load_text("t.csv", "doc,n\n{},1\n[],2").unwrap();
        desk.load_text("t.csv", "doc,n\n{},1\n[],23\n{},4\n").unwrap();
        assert_eq!(
            desk.rows("SELECT n, q FROM t ORDER BY n").await,
            ["1 7", "4 7", "23 7"],
            "{key}"
        );
    }
}

#[tokio::test]
async fn a_half_row_is_put_right_though_its_load_had_other_columns() {
    let desk = Desk::start("CREATE TABLE t (unused int, n int)").await;
    desk.load_text("t.csv", "n\n1\n2").unwrap();
    desk.rows("ALTER TABLE t DROP unused").await;
    desk.load_text("t.csv", "n\n1\n23\n").unwrap();
    assert_eq!(desk.rows("TABLE t ORDER BY n").await, ["1", "23"]);
}

#[tokio::test]
async fn a_line_that_could_not_be_taken_back_is_refused_unless_its_file_is_said_to_be_finished() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let keyed = "(day date, n int PRIMARY KEY)";
    let expiring = "(day date, n int) WITH (time_column = 'day', retention = '9 days')";
    for (columns, day, is_refused) in
        [(keyed, "2020-01-02", true), (keyed, "2020-01-01", false), (expiring, "2020-01-02", true)]
    {
        for is_half in [true, false] {
            desk.rows("DROP TABLE t CASCADE").await;
            desk.rows(&format!("CREATE TABLE t {columns}")).await;
            desk.rows("CREATE MATERIALIZED VIEW v AS SELECT DISTINCT day, n FROM t").await;
            desk.rows("INSERT INTO t VALUES ('2020-01-01', 10)").await;
            let text = format!("day,n\n{day},7\n{day},10");
            let said = desk.load_text("t.csv", &text);
            assert_eq!(said.is_err_and(|it| it.contains("may be incomplete")), is_refused);
            let mut expected = vec![format!("{day} 7"), "2020-01-01 10".into()];
            if is_half {
                desk.load_text("t.csv", &(text + "2\n")).unwrap();
                expected.push(format!("{day} 102"));
            } else {
                let file = std::fs::File::open(desk.cluster.dir.path().join("t.csv")).unwrap();
                file.set_modified(std::time::UNIX_EPOCH).unwrap();
                assert_eq!(desk.run(&["load", "t", "t.csv"]).is_err(), is_refused);
                desk.run(&["load", "t", "t.csv", "--finished"]).unwrap();
                expected.truncate(if columns == keyed { 1 } else { 2 });
                expected.push(format!("{day} 10"));
            }
            assert_eq!(desk.rows("TABLE v ORDER BY n, day").await, expected, "{columns}");
        }
    }
}

#[tokio::test]
async fn a_last_line_whose_value_cannot_go_on_does_not_wait() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let id = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    for (of, value, is_whole) in [
        ("date", "2027-01-05", true),
        ("date", "2027-01-1", false),
        ("uuid", id, true),
        ("timestamptz", "2027-01-05T10:00:00Z", true),
        ("timestamptz", "2027-01-05T10:00:00+01:00", true),
        ("timestamptz", "2027-01-05T10:00:00+01", false),
        ("timestamptz", "2027-01-05", false),
        ("text", "2027-01-05", false),
    ] {
        desk.rows(&format!("DROP TABLE t; CREATE TABLE t (n int, k {of} PRIMARY KEY)")).await;
        desk.load_text("a.csv", &format!("n,k\n1,{value}\n")).unwrap();
        let said = desk.load_text("b.csv", &format!("n,k\n2,{value}"));
        assert_eq!(desk.rows("SELECT n = 2 FROM t").await == ["t"], is_whole, "{value}: {said:?}");
    }
}

#[tokio::test]
async fn a_half_row_is_put_right_after_its_column_is_widened() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.load_text("t.csv", "n\n1\n2").unwrap();
    desk.rows("ALTER TABLE t ALTER n TYPE bigint").await;
    desk.load_text("t.csv", "n\n1\n23\n4\n").unwrap();
    assert_eq!(desk.rows("TABLE t ORDER BY n").await, ["1", "4", "23"]);
}

impl Desk {
    /// As if the user took it for finished.
    fn load_finished(&self, text: &str, flags: &[&str]) -> Result<String, String> {
        self.write("t.csv", text);
        self.run(&[&["load", "t", "t.csv", "--finished"], flags].concat())
    }
}

#[tokio::test]
async fn a_row_that_half_a_key_has_replaced_comes_back() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let others = "kw real, note text DEFAULT 'new', at timestamptz, doc json, ids int[], ok bool";
    let values = r#"E'a\tb\\N', '2027-01-05 10:00+01', '{"a":  1}', '{1,NULL}', false"#;
    let dated = "day date DEFAULT current_date, PRIMARY KEY (id, day)";
    for key in ["PRIMARY KEY (id)", dated] {
        desk.rows(&format!("DROP TABLE t; CREATE TABLE t (id int, {others}, {key})")).await;
        desk.rows(&format!("INSERT INTO t VALUES (1, 0.1, {values}), (1023, NULL, {values})"))
            .await;
        desk.rows("INSERT INTO t (id, kw, note) VALUES (10, 6, 'only its default differs')").await;
        let before = desk.rows("TABLE t ORDER BY id").await;
        let mut text = "kw,id\n5,7\n6,".to_owned();
        for digit in "10234".chars() {
            text.push(digit);
            for flags in [&[][..], &[], &["--again"]] {
                desk.load_finished(&text, flags).unwrap();
            }
            let id = text.rsplit(',').next().unwrap();
            let loaded = desk.rows("SELECT id FROM t WHERE note = 'new' AND id <> 7").await;
            assert_eq!(loaded, [id]);
        }
        assert_eq!(desk.rows("SELECT * FROM t WHERE note <> 'new' ORDER BY id").await, before);
    }
}

#[tokio::test]
async fn a_replaced_row_comes_back_only_in_place_of_the_half_one() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    for (between, is_loaded_again, expected) in [
        ("UPDATE t SET kw = 3 WHERE id = 10", false, &["3 10"][..]),
        ("UPDATE t SET kw = 3 WHERE id = 10", true, &["3 10"]),
        ("DELETE FROM t WHERE id = 10", false, &[]),
        ("TRUNCATE t", true, &[]),
        ("ALTER TABLE t DROP note, ADD more int DEFAULT 4, ALTER kw TYPE bigint", false, &["1 10"]),
    ] {
        desk.rows("DROP TABLE t; CREATE TABLE t (note text, kw int, id int PRIMARY KEY)").await;
        desk.rows("INSERT INTO t VALUES ('secret', 1, 10)").await;
        desk.load_finished("kw,id\n5,7\n6,10", &[]).unwrap();
        desk.rows(between).await;
        if is_loaded_again {
            desk.load_finished("kw,id\n5,7\n6,10", &[]).unwrap();
        }
        desk.load_text("t.csv", "kw,id\n5,7\n6,102\n").unwrap();
        let expected = [&["5 7"], expected, &["6 102"]].concat();
        assert_eq!(desk.rows("SELECT kw, id FROM t ORDER BY id").await, expected, "{between}");
    }
}

#[tokio::test]
async fn a_replaced_row_is_kept_only_for_roles_that_may_read_its_table() {
    let desk = Desk::start("CREATE TABLE t (kw int, id int PRIMARY KEY)").await;
    desk.rows("CREATE USER ann PASSWORD 'a'").await;
    desk.rows("INSERT INTO t VALUES (1, 10)").await;
    let url = desk.cluster.nodes[0].url_for("ann", "a");
    desk.load_finished("kw,id\n5,7\n6,10", &[]).unwrap();
    desk.rows("GRANT INSERT, UPDATE ON t TO ann; GRANT ALL ON tidemark_loads TO ann").await;
    let kept = "SELECT count(*) FROM tidemark_loads WHERE table_id LIKE '%replaced'";
    let seen = || desk.run(&["export", kept, "-", "--connect", &url]).unwrap();
    assert!(seen().ends_with("\n0"));
    desk.load_finished("kw,id\n5,7\n6,10", &["--connect", &url]).unwrap();
    desk.rows("GRANT SELECT, DELETE ON t TO ann").await;
    assert!(seen().ends_with("\n1"));
    desk.load_finished("kw,id\n5,7\n6,102\n", &["--connect", &url]).unwrap();
    assert_eq!(desk.rows("TABLE t ORDER BY id").await, ["5 7", "1 10", "6 102"]);
    assert_eq!(desk.rows(kept).await, ["0"]);
}

#[tokio::test]
async fn a_half_line_that_was_never_saved_takes_no_row_away() {
    let desk = Desk::start("CREATE TABLE t (kw int, q int DEFAULT 0, id int PRIMARY KEY)").await;
    desk.rows("INSERT INTO t VALUES (6, 1, 10)").await;
    desk.load_text("t.csv", "kw,id\n5,7\n6,10").unwrap();
    // What a kill before the last chunk leaves.
    desk.rows("UPDATE t SET q = 1 WHERE id = 10").await;
    desk.rows("DELETE FROM tidemark_loads WHERE table_id LIKE '%replaced'").await;
    desk.rows("UPDATE tidemark_loads SET rows_saved = 0").await;
    desk.load_text("t.csv", "kw,id\n5,7\n6,102\n").unwrap();
    assert_eq!(desk.rows("TABLE t ORDER BY id").await, ["5 0 7", "6 1 10", "6 0 102"]);
}

#[tokio::test]
async fn a_keyed_file_loads_whatever_it_has_for_a_dropped_column() {
    let desk = Desk::start("CREATE TABLE t (id int PRIMARY KEY, day date)").await;
    desk.load_text("t.csv", "id,day\n1,13/01/2027").unwrap();
    desk.rows("ALTER TABLE t DROP day").await;
    desk.write("t.csv", "id,day\n2,01/02/2027\n");
    desk.run(&["load", "t", "t.csv", "--skip-extra-columns"]).unwrap();
    assert_eq!(desk.rows("TABLE t ORDER BY id").await, ["1", "2"]);
}
