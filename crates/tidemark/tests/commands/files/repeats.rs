//! Files that come again after the table, the flags or the time have changed.

use itertools::Itertools;

use super::Desk;
use crate::harness::eventually;

impl Desk {
    fn load_lines(
        &self,
        words: &str,
        header: &str,
        lines: impl IntoIterator<Item = impl std::fmt::Display>,
    ) -> Result<String, String> {
        let words = Vec::from_iter(["load", "t"].into_iter().chain(words.split(' ')));
        self.write(words[2], format!("{header}\n{}\n", lines.into_iter().join("\n")));
        self.run(&words)
    }

    async fn anew(&self, columns: &str) {
        self.client
            .batch_execute(&format!("DROP TABLE t; CREATE TABLE t {columns}"))
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn a_file_that_meets_a_long_load_in_32_rows_is_refused() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    desk.load_lines("a.csv", "n", 0..500_000).unwrap();
    for rows in [499_968..510_000, -10_000..32, 499_968..1_000_000] {
        assert!(desk.load_lines("b.csv", "n", rows).unwrap_err().contains("twice"));
    }
    desk.load_lines("b.csv", "n", 500_000..510_000).unwrap();
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["510000"]);
}

#[tokio::test]
async fn a_part_of_a_load_whose_rows_repeat_is_refused_and_new_rows_like_them_are_not() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let mut random = fastrand::Rng::with_seed(1);
    for values in [30, 1000] {
        let mut day = || Vec::from_iter((0..10_000).map(|_| random.u32(..values)));
        let all = day();
        desk.load_lines(&format!("{values}.csv"), "n", &all).unwrap();
        for part in [5000..10_000, 0..100, 2000..7000] {
            assert!(desk.load_lines("part.csv", "n", &all[part]).unwrap_err().contains("twice"));
        }
        desk.load_lines(&format!("{values}-next.csv"), "n", day()).unwrap();
    }
    assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["40000"]);
}

#[tokio::test]
async fn another_spelling_in_another_zone_is_refused() {
    let desk = Desk::start("CREATE TABLE t (ts timestamptz, n int)").await;
    for zones in ["UTC", "Europe/Oslo", "+05:00"].into_iter().permutations(2) {
        desk.rows("TRUNCATE t").await;
        let load = |name, zone, time: &str| {
            let lines = (0..50).map(|n| format!("{time},{n}"));
            desk.load_lines(&format!("{name} --time-zone={zone}"), "ts,n", lines)
        };
        load("a.csv", zones[0], "2027-01-05 12:00").unwrap();
        assert!(load("b.csv", zones[1], "2027-01-05T12:00:00").unwrap_err().contains("twice"));
        load("c.csv", zones[0], "2027-01-05 13:00").unwrap();
        load("d.csv", zones[0], "2027-01-05 11:00").unwrap();
    }
}

#[tokio::test]
async fn a_file_is_not_saved_again_without_any_columns_that_were_dropped() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    for kept in (0..3).powerset().filter(|it| (1..3).contains(&it.len())) {
        for rows in [3, 100].into_iter().skip(2 - kept.len()) {
            desk.anew("(c0 int, c1 text, c2 float8)").await;
            let load = |name, columns: &[i32], rows: std::ops::Range<i32>| {
                let lines = rows.map(|n| columns.iter().map(|at| 3 * n + at).join(","));
                desk.load_lines(name, &columns.iter().map(|at| format!("c{at}")).join(","), lines)
            };
            load("a.csv", &[0, 1, 2], 0..rows).unwrap();
            for at in (0..3).filter(|at| !kept.contains(at)) {
                desk.rows(&format!("ALTER TABLE t DROP c{at}")).await;
            }
            for end in [rows, rows + 5] {
                assert!(load("b.csv", &kept, 0..end).unwrap_err().contains("twice"));
            }
            let lines = (0..rows).rev().map(|n| kept.iter().map(|at| 3 * n + at).join(","));
            let header = kept.iter().map(|at| format!("c{at}")).join(",");
            assert!(desk.load_lines("b.csv", &header, lines).unwrap_err().contains("twice"));
            load("c.csv", &kept, rows..2 * rows).unwrap();
            assert_eq!(desk.rows("SELECT count(*) / 2 FROM t").await, [rows.to_string()]);
        }
    }
}

#[tokio::test]
async fn a_part_of_a_load_is_refused_without_a_dropped_column_and_new_rows_are_not() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    for kept in (0..3).powerset().filter(|it| (1..3).contains(&it.len())) {
        desk.anew("(c0 int, c1 text, c2 float8)").await;
        let load = |name, columns: &[i32], rows: std::ops::Range<i32>| {
            let lines = rows.map(|n| columns.iter().map(|at| 3 * n + at).join(","));
            desk.load_lines(name, &columns.iter().map(|at| format!("c{at}")).join(","), lines)
        };
        load("a.csv", &[0, 1, 2], 0..2100).unwrap();
        for at in (0..3).filter(|at| !kept.contains(at)) {
            desk.rows(&format!("ALTER TABLE t DROP c{at}")).await;
        }
        let fifths = (1..1680).step_by(235).map(|first| first..first + 420);
        for part in fifths.chain([2068..3000, -1000..32]) {
            let said = load("b.csv", &kept, part.clone());
            assert!(said.is_err_and(|it| it.contains("twice")), "{kept:?}, {part:?}");
        }
        load("b.csv", &kept, 2100..3000).unwrap();
        // What has been accepted can grow.
        load("c.csv --again", &kept, -100..100).unwrap();
        let lines = (-100..100).chain(5000..5100);
        let lines = lines.map(|n| kept.iter().map(|at| 3 * n + at).join(","));
        let header = kept.iter().map(|at| format!("c{at}")).join(",");
        desk.load_lines("c.csv", &header, lines).unwrap();
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["3300"]);
    }
}

#[tokio::test]
async fn only_keyed_rows_that_were_loaded_may_have_expired() {
    let desk = Desk::start(
        "CREATE TABLE t (ts timestamptz PRIMARY KEY, n int) WITH (time_column = 'ts', retention = '20 seconds')",
    )
    .await;
    let old = format!("{},1", desk.rows("SELECT now()").await[0]);
    let first = [&old, &old, &format!("{},2", desk.rows("SELECT now() + '1 hour'").await[0])];
    desk.load_lines("a.csv", "ts,n", first).unwrap();
    eventually("a row expires", async || {
        (desk.rows("SELECT n FROM t").await == ["2"]).then_some(())
    })
    .await;
    desk.rows("UPDATE t SET n = 0").await;
    assert!(desk.load_lines("a.csv", "ts,n", first).unwrap().contains(" 1 rows loaded"));
    let load = |line: &String| desk.load_lines("a.csv", "ts,n", first.into_iter().chain([line]));
    let refusal = load(&"2020-01-01,4".into()).unwrap_err();
    assert!(
        refusal.contains("line 5") && refusal.contains("older than its retention"),
        "{refusal}"
    );
    load(&format!("{},3", desk.rows("SELECT now() + '2 hours'").await[0])).unwrap();
    assert_eq!(desk.rows("SELECT n FROM t ORDER BY 1").await, ["2", "3"]);
}

#[tokio::test]
async fn a_dated_key_gets_every_file_and_a_default_that_is_not_needed_fails_nothing() {
    let desk =
        Desk::start("CREATE TABLE t (n int, day date DEFAULT current_date, PRIMARY KEY (n, day))")
            .await;
    for name in ["a.csv", "b.csv", "a.csv"] {
        desk.rows("DELETE FROM t").await;
        desk.load_lines(name, "n", 0..3).unwrap();
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["3"]);
    }
    desk.anew("(n int DEFAULT 1 / (extract(year FROM now())::int / 9999))").await;
    desk.load_lines("a.csv", "n", 0..3).unwrap();
    assert_eq!(desk.rows("SELECT sum(n) FROM t").await, ["3"]);
}

#[tokio::test]
async fn a_file_whose_key_has_the_date_is_not_saved_again_on_another_day_unasked() {
    let desk =
        Desk::start("CREATE TABLE t (n int, day date DEFAULT current_date, PRIMARY KEY (n, day))")
            .await;
    // These never have the same date.
    let [first, next] = ["--time-zone=-11:00", "--time-zone=+14:00"];
    let count = async || desk.rows("SELECT count(*) FROM t").await.concat();
    desk.load_lines(&format!("a.csv {first}"), "n", 0..3).unwrap();
    assert!(desk.run(&["load", "t", "a.csv", next]).unwrap().contains("already"));
    // A copy, a longer file, and one that was written anew may each be that of a new day.
    for (name, rows) in [("b.csv", 3), ("a.csv", 4), ("a.csv", 3)] {
        let said = desk.load_lines(&format!("{name} {next}"), "n", 0..rows).unwrap_err();
        assert!(said.contains("--again"), "{said}");
    }
    // Within its day any such file is loaded, and is known from then on.
    desk.run(&["load", "t", "a.csv", "b.csv", first]).unwrap();
    assert_eq!(
        desk.run(&["load", "t", "a.csv", "b.csv", next]).unwrap().matches("already").count(),
        2
    );
    assert_eq!(count().await, "3");
    desk.load_lines(&format!("c.csv {next}"), "n", 5..7).unwrap();
    desk.load_lines(&format!("b.csv {next} --again"), "n", 0..4).unwrap();
    desk.run(&["load", "t", "b.csv", "c.csv", next]).unwrap();
    assert_eq!(count().await, "9");
    desk.rows("TRUNCATE t").await;
    desk.run(&["load", "t", "c.csv", first]).unwrap();
    assert_eq!(count().await, "2");
}

#[tokio::test]
async fn a_file_is_dated_if_any_of_its_rows_leaves_the_date_out() {
    let desk =
        Desk::start("CREATE TABLE t (n int, day date DEFAULT current_date, PRIMARY KEY (n, day))")
            .await;
    let [first, next] = ["--time-zone=-11:00", "--time-zone=+14:00"];
    for is_dated in itertools::repeat_n([false, true], 3).multi_cartesian_product() {
        desk.rows("TRUNCATE t").await;
        let day = |n: usize| if is_dated[n] { "" } else { r#", "day": "2020-01-01""# };
        let text = (0..3).map(|n| format!(r#"{{"n": {n}{}}}"#, day(n))).join("\n");
        desk.write("a.jsonl", &text);
        desk.write("b.jsonl", &text);
        desk.run(&["load", "t", "a.jsonl", first]).unwrap();
        desk.run(&["load", "t", "a.jsonl", next]).unwrap();
        let copy = desk.run(&["load", "t", "b.jsonl", next]);
        assert_eq!(copy.is_err_and(|it| it.contains("--again")), is_dated.contains(&true));
        assert_eq!(desk.rows("SELECT count(*) FROM t").await, ["3"], "{is_dated:?}");
    }
}

#[tokio::test]
async fn an_interrupted_load_goes_on_with_the_date_that_it_began_with() {
    let columns = "n int, v text, day date DEFAULT current_date, PRIMARY KEY (n, day)";
    let desk = Desk::start(&format!("CREATE TABLE t ({columns})")).await;
    let [first, next] = ["--time-zone=-11:00", "--time-zone=+14:00"];
    desk.load_lines(&format!("a.csv {first}"), "n,v", (0..9).map(|n| format!("{n},x"))).unwrap();
    for saved in [4, 0] {
        // What a kill leaves, after some of the chunks or before any.
        desk.rows(&format!("DELETE FROM t WHERE n >= {saved}")).await;
        desk.rows("UPDATE tidemark_loads SET rows_saved = 0").await;
        assert!(desk.run(&["load", "t", "a.csv", next]).unwrap().contains("9 rows loaded"));
        assert!(desk.run(&["load", "t", "a.csv", next]).unwrap().contains("already"));
        assert_eq!(desk.rows("SELECT count(*) FROM t GROUP BY day").await, ["9"]);
    }
}

#[tokio::test]
async fn a_truncated_table_that_makes_up_its_keys_forgets_its_loads() {
    let desk =
        Desk::start("CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int)").await;
    let count = async || desk.rows("SELECT count(*) FROM t").await.concat();
    desk.rows("TRUNCATE t").await;
    // A load that it has not seen is a conflict, also the cluster's first.
    for (name, n) in [("first.csv", -1), ("later.csv", -2)] {
        desk.client.batch_execute("BEGIN; TRUNCATE t").await.unwrap();
        desk.load_lines(name, "n", [n]).unwrap();
        let error = desk.client.batch_execute("COMMIT").await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "40001");
    }
    assert_eq!(count().await, "2");
    for (sql, rows) in [
        ("TRUNCATE t", "100"),
        ("BEGIN; TRUNCATE t; ROLLBACK", "100"),
        ("BEGIN; DELETE FROM t; COMMIT; BEGIN; TRUNCATE t; TRUNCATE t; COMMIT", "100"),
        ("BEGIN; TRUNCATE t; INSERT INTO t (n) VALUES (0); COMMIT", "101"),
        ("BEGIN; SET LOCAL write_id = 'a'; TRUNCATE t; COMMIT", "100"),
        ("DELETE FROM t WHERE n = 0; SELECT 1", "99"),
        ("BEGIN; SET LOCAL write_id = 'a'; TRUNCATE t; COMMIT", "99"),
    ] {
        desk.client.batch_execute(sql).await.unwrap();
        desk.load_lines("a.csv", "n", 0..100).unwrap();
        assert_eq!(count().await, rows, "{sql}");
    }
}

#[tokio::test]
async fn a_file_is_known_though_an_alter_changes_how_its_fields_are_read() {
    let desk = Desk::start("CREATE TABLE t (n int)").await;
    let types = ["text", "text NOT NULL", "json", "jsonb", "jsonb NOT NULL"];
    for (of, change) in itertools::iproduct!(types, ["DROP v", "ALTER v DROP NOT NULL"]) {
        desk.anew(&format!("(n int, v {of})")).await;
        let lines = ["1, 5", if of.starts_with("text") { "2," } else { "2,null" }];
        desk.load_lines("a.csv", "n,v", lines).unwrap();
        desk.rows(&format!("ALTER TABLE t {change}")).await;
        let said = desk.load_lines("a.csv --skip-extra-columns", "n,v", lines);
        assert!(said.as_ref().is_ok_and(|it| it.contains("already")), "{of}, {change}: {said:?}");
    }
}

#[tokio::test]
async fn a_keyed_file_with_expired_rows_may_be_corrected_in_its_others() {
    let columns = "meter int, ts timestamptz, n int, PRIMARY KEY (meter, ts)";
    let desk = Desk::start(&format!(
        "CREATE TABLE t ({columns}) WITH (time_column = 'ts', retention = '20 seconds')"
    ))
    .await;
    // The last hundred are about to expire.
    let time = "now() + greatest(100 - n, 0) * interval '1 hour' - n * interval '1 millisecond'";
    let times =
        desk.rows(&format!("SELECT {time} FROM generate_series(0, 199) n ORDER BY n")).await;
    // Each edit gives a meter's row at one of those times another value.
    let load = |meters: &[i32], edits: &[(i32, usize)]| {
        let line =
            |(meter, at)| format!("{meter},{},{}", times[at], edits.contains(&(meter, at)) as i32);
        desk.load_lines(
            "a.csv",
            "meter,ts,n",
            itertools::iproduct!(meters.iter().copied(), 0..200).map(line),
        )
    };
    load(&[1, 2], &[]).unwrap();
    let totals = async || desk.rows("SELECT count(*), sum(n) FROM t").await.concat();
    eventually("rows expire", async || (totals().await == "200 0").then_some(())).await;
    for (meters, edits) in [([1, 2], &[(1, 0)][..]), ([2, 1], &[(1, 90), (2, 3)]), ([1, 2], &[])] {
        assert!(load(&meters, edits).unwrap().contains("200 more had already expired"));
        assert_eq!(totals().await, format!("200 {}", edits.len()));
    }
    // These have expired rows that were never saved.
    for (meters, edits) in
        [(&[1, 2][..], &[(1, 100)][..]), (&[1, 2], &[(2, 199)]), (&[1, 2, 3], &[])]
    {
        assert!(load(meters, edits).unwrap_err().contains("older than its retention"));
    }
    assert_eq!(totals().await, "200 0");
}
