//! The guide from a topic to a dashboard does what it says.

use crate::broker::{BROKER, Topic, variable};
use crate::{answer, catch_up, one_node};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs scripts/with-kafka"]
async fn the_guide_gives_the_rows_that_it_shows() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let page = include_str!("../../../../docs/guide.md")
        .replace("localhost:9092", &variable(""))
        .replace("topic = 'readings'", &format!("topic = '{}'", topic.name));
    let (mut rows, mut results) = (Vec::new(), 0);
    for block in page.split("```").skip(1).step_by(2) {
        match block.split_once('\n').unwrap() {
            ("json", records) => topic.send(records.lines().map(|it| topic.record(it))).await,
            ("psql", statements) => {
                for sql in statements.split_terminator(";\n") {
                    rows = answer(&cluster, sql).await;
                }
                catch_up(&cluster).await;
            }
            (_, shown) => {
                assert_eq!(rows, Vec::from_iter(shown.lines().map(|it| it.replace(" | ", " "))));
                results += 1;
            }
        }
    }
    assert_eq!(results, 2);
}
