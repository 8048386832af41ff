//! Uuids, documents and arrays as parameters, and in COPY.

use std::pin::pin;

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use tokio_postgres::types::Type;

use super::*;

const TABLE: &str = "CREATE TABLE t (id uuid, b jsonb, j json, n int[], s text[], e bigint[])";
const TEXT: &str =
    "00000000-0000-0000-0000-0000000000ff\t{\"a\": 1.0}\t[ 1]\t{7,NULL}\t{\"a b\"}\t{}\n";
/// What PostgreSQL 15 gives for that row.
const BINARY: &str = "\
    5047434f50590aff0d0a000000000000000000000600000010000000000000000000000000000000ff0000000b01\
    7b2261223a20312e307d000000045b20315d00000020000000010000000100000017000000020000000100000004\
    00000007ffffffff0000001b0000000100000000000000190000000100000001000000036120620000000c000000\
    000000000000000014ffff";

async fn copy_in(client: &Client, format: &str, data: Vec<u8>) -> Result<u64, String> {
    let sql = format!("COPY t FROM STDIN (FORMAT {format})");
    let mut sink = pin!(client.copy_in(&sql).await.unwrap());
    sink.send(Bytes::from(data)).await.map_err(code)?;
    sink.finish().await.map_err(code)
}

async fn copy_out(client: &Client, format: &str) -> Vec<u8> {
    let data = client.copy_out(&format!("COPY t TO STDOUT (FORMAT {format})")).await.unwrap();
    data.try_collect::<Vec<_>>().await.unwrap().concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_has_the_forms_that_postgres_has() {
    let (server, client) = Server::with(TABLE).await;
    let byte = |at| u8::from_str_radix(&BINARY[at..at + 2], 16).unwrap();
    let binary: Vec<_> = (0..BINARY.len()).step_by(2).map(byte).collect();
    assert_eq!(copy_in(&client, "text", TEXT.into()).await, Ok(1));
    assert_eq!(copy_out(&client, "binary").await, binary);
    assert_eq!(copy_in(&client, "binary", binary).await, Ok(1));
    assert_eq!(copy_out(&client, "text").await, TEXT.repeat(2).as_bytes());
    for (right, wrong) in [("ff\t", "f\t"), ("1.0", "1."), ("[ 1]", "[ 1"), ("NULL", "x")] {
        let data = TEXT.replace(right, wrong).into();
        assert_eq!(copy_in(&client, "text", data).await, Err("22P02".into()), "{wrong}");
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn arrays_are_parameters_and_results() {
    let (server, client) = Server::with(TABLE).await;
    let insert = client.prepare("INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6)").await.unwrap();
    let types =
        [Type::UUID, Type::JSONB, Type::JSON, Type::INT4_ARRAY, Type::TEXT_ARRAY, Type::INT8_ARRAY];
    assert_eq!(insert.params(), types);
    let (numbers, texts) = (vec![None::<i32>], vec!["a", "", "\"}"]);
    let insert = "INSERT INTO t (n, s, e) VALUES ($1, $2, $3)";
    client.execute(insert, &[&numbers, &texts, &None::<Vec<i64>>]).await.unwrap();
    let select =
        "SELECT n, s, e FROM t WHERE s @> $1 AND cardinality(s) = ANY ($2) AND $3 = ANY (s)";
    let row = client.query_one(select, &[&&texts[..1], &vec![3, 4], &"a"]).await.unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2)), (numbers, texts, None::<Vec<i64>>));
    let both = "SELECT cardinality($1::int[]), 2 = ANY ($1)";
    let row = client.query_one(both, &[&vec![None::<i32>]]).await.unwrap();
    assert_eq!((row.get(0), row.get(1)), (1, None::<bool>));
    let unnest = "SELECT sum(n) FROM unnest($1::int[]) n";
    assert_eq!(client.query_one(unnest, &[&vec![1, 2]]).await.unwrap().get::<_, i64>(0), 3);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_brings_back_a_text_that_begins_like_a_byte_order_mark() {
    let (server, client) = Server::with("CREATE TABLE t (v text)").await;
    run_each(&client, &["INSERT INTO t VALUES ('\u{feff}id')", "FLUSH"]).await;
    for format in ["text", "csv", "binary"] {
        let data = copy_out(&client, format).await;
        run_each(&client, &["DELETE FROM t"]).await;
        assert_eq!(copy_in(&client, format, data).await, Ok(1));
        assert_eq!(ask(&client, "FLUSH; SELECT v FROM t").await, "\u{feff}id", "{format}");
    }
    server.stop().await;
}
