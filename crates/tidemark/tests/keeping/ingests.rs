//! The count of rows that is kept with a Flight ingest's name.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow_flight::sql::CommandStatementIngest;
use arrow_flight::sql::client::FlightSqlServiceClient;
use futures::stream;
use tempfile::TempDir;
use tonic::transport::Endpoint;

use crate::backups::{succeeds, text};
use crate::harness::{Cluster, rows};

async fn ingest(cluster: &Cluster, count: i64) -> Result<i64, String> {
    let endpoint = Endpoint::from_shared(cluster.nodes[0].flight.replace("grpc", "http")).unwrap();
    let mut client = FlightSqlServiceClient::new(endpoint.connect().await.unwrap());
    client.handshake("tidemark", &cluster.password()).await.unwrap();
    let options = [("write_id".into(), "p:1".into()), ("rows".into(), "any".into())].into();
    let command = CommandStatementIngest { table: "t".into(), options, ..Default::default() };
    let ids = Arc::new(Int64Array::from_iter_values(0..count)) as ArrayRef;
    let batches = stream::iter([Ok(RecordBatch::try_from_iter([("id", ids)]).unwrap())]);
    client.execute_ingest(command, batches).await.map_err(|error| error.to_string())
}

async fn assert_remembers_two_rows(cluster: &Cluster) {
    let refusal = ingest(cluster, 3).await.unwrap_err();
    assert!(
        refusal.contains("has 3, but the one that saved its write_id ended after 2"),
        "{refusal}"
    );
    assert_eq!(ingest(cluster, 2).await, Ok(2));
    let count = rows(&cluster.connect(0).await, "FLUSH; SELECT count(*) FROM t").await;
    assert_eq!(count.unwrap(), ["2"]);
}

#[tokio::test]
async fn an_ingests_count_outlasts_a_kill_and_a_restore() {
    let (mut source, place) = (Cluster::start(&["--nodes", "1"]).await, TempDir::new().unwrap());
    source.connect(0).await.batch_execute("CREATE TABLE t (id bigint)").await.unwrap();
    assert_eq!(ingest(&source, 2).await, Ok(2));
    source.kill(&[0]).await;
    source.restart(0);
    source.await_ready().await;
    assert_remembers_two_rows(&source).await;

    succeeds(source.command(&["backup", text(place.path())]));
    let target = Cluster::start(&["--nodes", "1", "--regions", "5"]).await;
    succeeds(target.command(&["restore", text(place.path())]));
    assert_remembers_two_rows(&target).await;
}
