//! Every kind of writer waits for one that keeps losing.

use super::*;

const SETUP: &str = "
    CREATE TABLE busy (id int PRIMARY KEY, n int); INSERT INTO busy VALUES (1, 0);
    CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0)";

/// Repeats a transaction until it commits. The rival's write is sent in the middle of every try, and
/// wins unless it is held back.
async fn outlast(
    (rival, write): (&Client, &str),
    connect: impl AsyncFn() -> Arc<Client>,
    work: impl AsyncFn(&Client),
) {
    for _ in 0..30 {
        let client = connect().await;
        client.batch_execute("BEGIN; UPDATE busy SET n = n + 1").await.unwrap();
        let rest = async {
            work(&client).await;
            ask(&client, "COMMIT").await
        };
        match tokio::join!(rest, ask(rival, write)) {
            (outcome, _) if outcome.is_empty() => return,
            (outcome, _) => assert_eq!(outcome, "40001"),
        }
    }
    panic!("it starves beside {write}");
}

async fn pause(_: &Client) {
    tokio::time::sleep(Duration::from_millis(600)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_waits_at_each_of_its_tables_whatever_else_it_does() {
    let (server, rival) = Server::with(SETUP).await;
    let client = Arc::new(server.connect("").await.unwrap());
    for more in ["UPDATE other SET n = n + 1", "GRANT SELECT ON other TO PUBLIC"] {
        let write = format!("BEGIN; INSERT INTO busy VALUES (1, 5); {more}; COMMIT");
        outlast((&rival, &write), async || client.clone(), pause).await;
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_turn_is_kept_through_a_long_query() {
    let (server, rival) = Server::with(&format!("{SETUP}; {}", numbers(1000))).await;
    let client = Arc::new(server.connect("").await.unwrap());
    let query = async |client: &Client| {
        let long = format!("SAVEPOINT s; SET LOCAL statement_timeout = 2500; {ENDLESS}");
        assert_eq!(ask(client, &long).await, "57014");
        assert_eq!(ask(client, "ROLLBACK TO s").await, "");
    };
    outlast((&rival, "INSERT INTO busy VALUES (1, 5)"), async || client.clone(), query).await;
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_gets_its_turn_though_each_try_has_another_connection() {
    let (server, rival) = Server::with(SETUP).await;
    let connect = async || Arc::new(server.connect("").await.unwrap());
    for write in ["UPDATE busy SET n = 0", "BEGIN; UPDATE busy SET n = 0; COMMIT"] {
        outlast((&rival, write), &connect, pause).await;
    }
    server.stop().await;
}
