//! A long document or array is held to the cap as a long text is.

use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows};
use crate::{CAP_MIB, assert_within_cap, code};

/// Each kind of type that can be long, with the text of a value of about so many bytes.
fn long_values(bytes: usize) -> [(&'static str, String); 4] {
    let text = "z".repeat(bytes);
    [
        ("jsonb", format!("[\"{text}\"]")),
        ("text[]", format!("{{{text}}}")),
        ("bigint[]", format!("{{{}}}", vec!["1"; bytes / 8].join(","))),
        ("jsonb[]", format!(r#"{{"\"{text}\""}}"#)),
    ]
}

pub async fn node_with(setup: &[&str]) -> (Cluster, Client) {
    let cluster = Cluster::start(&["--nodes", "1", "--memory", &format!("{CAP_MIB}MiB")]).await;
    let client = cluster.connect(0).await;
    for statement in setup {
        client.batch_execute(statement).await.unwrap();
    }
    (cluster, client)
}

/// A view's answer once it has caught up, or its error's code.
async fn settled(client: &Client, query: &str) -> String {
    let answer = async || match rows(client, query).await {
        Err(error) if code(&error) == "40001" => None,
        Err(error) => Some(code(&error).to_owned()),
        Ok(rows) => Some(rows.concat()),
    };
    eventually("the view answers", answer).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_long_value_that_a_query_gives_to_many_rows_stays_within_the_cap() {
    for (of, long) in long_values(100_000) {
        let setup = [
            &format!("CREATE TABLE t (id int, v {of})"),
            "INSERT INTO t SELECT generate_series(1, 50000)",
            &format!("INSERT INTO t VALUES (0, '{long}')"),
            &format!("ALTER TABLE t ADD COLUMN added {of} DEFAULT '{long}'"),
            "FLUSH",
        ];
        let (cluster, client) = node_with(&setup).await;
        for value in [
            "coalesce(v, (SELECT v FROM t WHERE id = 0))",
            "coalesce(v, LONG)",
            "added",
            "first_value(v) OVER (ORDER BY id)",
            "lag(v, 90000, LONG) OVER (ORDER BY id)",
        ] {
            let count = |rows: u32| {
                let value = value.replace("LONG", &format!("'{long}'::{of}"));
                format!("SELECT count(m) FROM (SELECT {value} AS m FROM t WHERE id < {rows}) s")
            };
            match rows(&client, &count(90_000)).await {
                Ok(answer) => assert_eq!(answer, ["50001"], "{of}: {value}"),
                Err(error) => assert_eq!(code(&error), "53200", "{of}: {value}"),
            }
            assert_eq!(rows(&client, &count(10)).await.unwrap(), ["10"], "{of}: {value}");
            assert_within_cap(&cluster, &format!("{of}: {value}"));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_view_gives_a_long_constant_to_many_rows_a_few_at_a_time() {
    for (of, long) in long_values(32_000) {
        let setup = [
            &format!("CREATE TABLE t (id int, v {of})"),
            &format!(
                "CREATE MATERIALIZED VIEW filled AS
                 SELECT count(CASE WHEN id > 0 THEN '{long}' ELSE v END) FROM t"
            ),
            "INSERT INTO t SELECT generate_series(1, 24000)",
            "FLUSH",
        ];
        let (cluster, client) = node_with(&setup).await;
        assert_eq!(settled(&client, "SELECT * FROM filled").await, "24000", "{of}");
        assert_within_cap(&cluster, of);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_long_value_that_views_would_copy_past_the_cap_suspends_only_them() {
    for (of, value) in
        [("jsonb", "to_jsonb(repeat('z', 4000000))"), ("text[]", "ARRAY[repeat('z', 4000000)]")]
    {
        let view = |n| {
            format!(
                "CREATE MATERIALIZED VIEW v{n} AS SELECT DISTINCT ON (site / {n}) site, body
                 FROM events ORDER BY site / {n}, site"
            )
        };
        let setup = [
            &format!("CREATE TABLE events (site int, body {of}); CREATE TABLE other (n int)"),
            "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM other",
            &Vec::from_iter((1..=80).map(view)).join(";"),
            "FLUSH",
            &format!("INSERT INTO events VALUES (1, {value})"),
            "INSERT INTO other VALUES (7)",
            "FLUSH",
        ];
        let (cluster, client) = node_with(&setup).await;
        assert_eq!(settled(&client, "SELECT site FROM v1").await, "53400", "{of}");
        assert_eq!(settled(&client, "SELECT * FROM total").await, "7", "{of}");
        assert_within_cap(&cluster, of);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn a_long_element_that_many_rows_pick_stays_within_the_cap() {
    let long = "z".repeat(50_000);
    let count = format!("SELECT count(('{{a,{long}}}'::text[])[at]) FROM t");
    let setup = [
        "CREATE TABLE t (at int)",
        &format!("CREATE MATERIALIZED VIEW picked AS {count}"),
        "INSERT INTO t SELECT 2 FROM generate_series(1, 16000)",
        "FLUSH",
    ];
    let (cluster, client) = node_with(&setup).await;
    assert_eq!(settled(&client, "SELECT * FROM picked").await, "16000");
    let answer = settled(&client, &count).await;
    assert!(answer == "16000" || answer == "53200", "{answer}");
    assert_within_cap(&cluster, "after the subscripts");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn arrays_of_numbers_that_are_written_out_stay_within_the_cap() {
    let list = |count| format!("'{{{}}}'", vec!["1e900"; count].join(","));
    let setup = [
        "CREATE TABLE t (n int, list text)",
        &format!("INSERT INTO t SELECT generate_series(1, 1000), {}", list(400)),
        &format!("INSERT INTO t VALUES (0, {}); FLUSH", list(400_000)),
    ];
    let (cluster, client) = node_with(&setup).await;
    let literal = list(400_000);
    for (value, rest) in [
        ("list", "FROM t WHERE n = 0"),
        ("list", "FROM t WHERE n > 0"),
        ("list::text[]", "FROM t WHERE n > 0"),
        ("list::json[]", "FROM t WHERE n = 0"),
        (&literal, ""),
    ] {
        let what = format!("{value:.20} {rest}");
        match rows(&client, &format!("SELECT sum(cardinality({value}::jsonb[])) {rest}")).await {
            Ok(answer) => assert_eq!(answer, ["400000"], "{what}"),
            Err(error) => assert!(["53200", "54000"].contains(&code(&error)), "{what}: {error:?}"),
        }
        assert_within_cap(&cluster, &what);
    }
    let few = "SELECT sum(length((list::jsonb[])[400]::text)) FROM t WHERE n BETWEEN 1 AND 20";
    assert_eq!(rows(&client, few).await.unwrap(), ["18020"]);
}
