//! The limits on a text of SQL, which are the same in every protocol.

use super::*;

/// `inner` within `depth` of a construct, which has a `#` where it nests.
fn nested(construct: &str, inner: &str, depth: usize) -> String {
    let (open, close) = construct.split_once('#').unwrap();
    format!("{}{inner}{}", open.repeat(depth), close.repeat(depth))
}

#[tokio::test(flavor = "multi_thread")]
async fn deep_or_long_sql_is_refused_and_the_connection_lives() {
    let (server, client) = Server::with("CREATE TABLE t (a int)").await;
    let mut flight = flight::connect(&server).await;
    let deep = |construct| nested(construct, "1", 20_000);
    for (sql, code) in [
        (format!("SELECT {}", nested("(#)", "1", 101)), "54001"),
        (format!("SELECT {}", deep("(SELECT #)")), "54001"),
        (format!("SELECT {}", deep("abs(#)")), "54001"),
        (format!("SELECT {}", deep("# + 1")), "54001"),
        (format!("SELECT {}", deep("NOT #")), "54001"),
        (format!("SELECT {}", deep("#::int")), "54001"),
        (format!("SELECT {}", deep("CASE WHEN a THEN # END")), "54001"),
        (format!("SELECT {}", deep("# UNION SELECT 1")), "54001"),
        (nested("EXPLAIN #", "SELECT 1", 20_000), "54001"),
        (
            format!(
                "SELECT 1 FROM t{}",
                (0..20_000).map(|n| format!(", t t{n}")).collect::<String>()
            ),
            "54001",
        ),
        (format!("CREATE TABLE u (a int DEFAULT {})", deep("(#)")), "54001"),
        (format!("CREATE TABLE u AS SELECT {}", deep("(#)")), "54001"),
        (format!("CREATE MATERIALIZED VIEW v AS SELECT {} FROM t", deep("(#)")), "54001"),
        ("END;".repeat(100_001), "54000"),
    ] {
        let start = &sql[..40];
        assert_eq!(ask(&client, &sql).await, code, "{start}");
        assert!(flight::run(&mut flight, &sql).await.contains(code), "{start}");
        assert_eq!(server.sql(&sql).await["error"]["code"], code, "{start}");
    }
    let padded = |bytes| format!("SELECT 1{}", " ".repeat(bytes - "SELECT 1".len()));
    assert_eq!(ask(&client, &padded((16 << 20) + 1)).await, "54000");
    assert!(flight::run(&mut flight, &padded((16 << 20) + 1)).await.contains("54000"));
    assert_eq!(server.sql(&padded(1 << 20)).await["error"]["code"], "54000");

    let deepest = format!("SELECT {}", nested("(#)", "1", 100));
    assert_eq!(ask(&client, &deepest).await, "1");
    assert_eq!(flight::run(&mut flight, &deepest).await, "1");
    assert_eq!(server.sql(&deepest).await["results"][0]["rows"][0][0], "1");
    server.stop().await;
}
