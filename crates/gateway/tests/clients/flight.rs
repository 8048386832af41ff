//! Arrow Flight SQL.

use arrow::array::{
    ArrayRef, BinaryArray, Date32Array, DictionaryArray, DurationNanosecondArray, Float64Array,
    Int64Array, RecordBatch, StringArray, TimestampNanosecondArray,
};
use arrow::datatypes::Int8Type;
use arrow::util::display::array_value_to_string;
use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
use arrow_flight::sql::EndTransaction::{Commit, Rollback};
use arrow_flight::sql::client::FlightSqlServiceClient;
use arrow_flight::sql::{
    ActionBeginTransactionRequest, ActionCreatePreparedStatementRequest,
    ActionCreatePreparedStatementResult, Any, CommandPreparedStatementQuery,
    CommandStatementIngest, CommandStatementUpdate, ProstMessageExt, SqlInfo,
    TableDefinitionOptions, TableExistsOption, TableNotExistOption,
};
use arrow_flight::{Action, FlightDescriptor, FlightInfo};
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use tonic::codegen::http::Request;
use tonic::transport::{Channel, Endpoint};

use super::*;

type Flight = FlightSqlServiceClient<Channel>;

pub async fn connect(server: &Server) -> Flight {
    let endpoint = Endpoint::from_shared(format!("http://{}", server.gateway.flight)).unwrap();
    Flight::new(endpoint.connect().await.unwrap())
}

pub async fn log_in(server: &Server) -> Flight {
    let mut client = connect(server).await;
    client.handshake("tidemark", "").await.unwrap();
    client
}

/// The values of a result, column by column.
async fn fetch(client: &mut Flight, mut info: FlightInfo) -> Vec<String> {
    let stream = client.do_get(info.endpoint.remove(0).ticket.unwrap()).await.unwrap();
    let batches: Vec<_> = stream.try_collect().await.unwrap();
    let arrays = batches.iter().flat_map(RecordBatch::columns);
    arrays
        .flat_map(|array| (0..array.len()).map(|row| array_value_to_string(array, row).unwrap()))
        .collect()
}

/// A statement's values, or its error.
pub async fn run(client: &mut Flight, sql: &str) -> String {
    match client.execute(sql.into(), None).await {
        Ok(info) => fetch(client, info).await.join("|"),
        Err(error) => error.to_string(),
    }
}

/// The option of an ingest that does not count its rows.
fn uncounted() -> (String, String) {
    ("rows".into(), "any".into())
}

async fn ingest(
    client: &mut Flight,
    name: &str,
    batches: Vec<Vec<(&str, ArrayRef)>>,
) -> Result<i64, String> {
    let options = [("write_id".into(), name.into()), uncounted()].into();
    let command = CommandStatementIngest { table: "t".into(), options, ..Default::default() };
    let batches: Vec<_> = batches
        .into_iter()
        .map(|columns| Ok(RecordBatch::try_from_iter(columns).unwrap()))
        .collect();
    client.execute_ingest(command, stream::iter(batches)).await.map_err(|error| error.to_string())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_is_one_named_write_that_is_checked_like_a_copy() {
    let (server, _sql) =
        Server::with("CREATE TABLE t (id int NOT NULL, cost numeric(4,1), note text)").await;
    let mut client = connect(&server).await;
    let batch = |id: i64, cost: f64| {
        vec![
            ("cost", Arc::new(Float64Array::from(vec![cost])) as ArrayRef),
            ("id", Arc::new(Int64Array::from(vec![id]))),
        ]
    };
    let error = ingest(&mut client, "p:1", vec![batch(1, 0.25), batch(2, 1e9)]).await.unwrap_err();
    assert!(error.contains("22003: ingest into t, row 2, column cost"), "{error}");
    assert!(
        ingest(&mut client, "p:1", vec![batch(1 << 40, 0.0)]).await.unwrap_err().contains("22003")
    );
    assert_eq!(ingest(&mut client, "p:1", vec![batch(1, 0.25), batch(2, 1.0)]).await, Ok(2));
    let place = run(&mut client, "SHOW last_write").await;
    assert_eq!(ingest(&mut client, "p:1", vec![batch(3, 5.0)]).await, Ok(1));
    let summary =
        "SELECT count(*), sum(cost), count(note), min(_region || '/' || _position) FROM t";
    assert_eq!(run(&mut client, summary).await, format!("2|1.3|0|{place}"));
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn steady_writers_are_read_in_batches_and_can_still_do_anything() {
    const WRITERS: i64 = 60;
    let (server, _sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let batched = async || server.metric("tidemark_batched_connections").await;
    let ids = |count| vec![vec![("id", Arc::new(Int64Array::from_value(1, count)) as ArrayRef)]];
    let mut clients = futures::future::join_all((0..WRITERS).map(|_| connect(&server))).await;
    let mut rows = 0;
    let mut write_until_batched = async |clients: &mut [Flight]| {
        while batched().await == 0.0 {
            let writes = clients.iter_mut().enumerate().map(async |(index, client)| {
                assert_eq!(ingest(client, &format!("{index}:{rows}"), ids(1)).await, Ok(1));
            });
            futures::future::join_all(writes).await;
            rows += WRITERS;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        rows
    };
    let written = write_until_batched(&mut clients).await;
    for client in &mut clients {
        assert!(run(client, "SHOW last_write").await.contains('/'));
    }
    assert_eq!(batched().await, 0.0);
    run(&mut clients[0], "FLUSH").await;
    assert_eq!(run(&mut clients[0], "SELECT sum(id) FROM t").await, written.to_string());

    write_until_batched(&mut clients).await;
    for (index, client) in clients.iter_mut().enumerate() {
        assert_eq!(ingest(client, &format!("{index}:long"), ids(40_000)).await, Ok(40_000));
    }
    assert_eq!(batched().await, 0.0);

    let written = write_until_batched(&mut clients).await + WRITERS * 40_000;
    while batched().await > 0.0 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    run(&mut clients[1], "FLUSH").await;
    assert_eq!(run(&mut clients[1], "SELECT sum(id) FROM t").await, written.to_string());
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_statement_runs_for_each_row_of_parameters() {
    let (server, _sql) = Server::with("CREATE TABLE t (word text)").await;
    let mut client = connect(&server).await;
    let words = |words: &[&str]| {
        RecordBatch::try_from_iter([(
            "$1",
            Arc::new(StringArray::from(words.to_vec())) as ArrayRef,
        )])
        .unwrap()
    };
    let mut insert = client.prepare("INSERT INTO t VALUES ($1)".into(), None).await.unwrap();
    insert.set_parameters(words(&["ebb", "flood"])).unwrap();
    assert_eq!(insert.execute_update().await.unwrap(), 2);
    insert.set_parameters(words(&["nul\0"])).unwrap();
    assert!(insert.execute_update().await.unwrap_err().to_string().contains("22021"));
    let mut select =
        client.prepare("SELECT word FROM t WHERE word > $1".into(), None).await.unwrap();
    select.set_parameters(words(&["ebb"])).unwrap();
    assert_eq!(fetch(&mut client, select.execute().await.unwrap()).await, ["flood"]);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_is_good_on_its_own_connection_only() {
    let server = Server::start(Some("tide")).await;
    let (mut client, mut other) = (connect(&server).await, connect(&server).await);
    assert!(run(&mut client, "SELECT 1").await.contains("28P01"));
    assert!(client.handshake("tidemark", "ebb").await.is_err());
    client.handshake("tidemark", "tide").await.unwrap();
    for sql in ["CREATE TABLE t (a int)", "BEGIN", "INSERT INTO t VALUES (1)", "ROLLBACK"] {
        assert_eq!(run(&mut client, sql).await, "");
    }
    assert_eq!(run(&mut client, "SELECT count(*) FROM t").await, "0");
    other.set_token(client.token().unwrap().clone());
    assert!(run(&mut other, "SELECT 1").await.contains("28000"));
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_checks_text_that_it_does_not_convert_and_says_where_it_stands() {
    let (server, _sql) = Server::with("CREATE TABLE t (code varchar(3), note text)").await;
    let mut client = connect(&server).await;
    let batch = |code: &str, note: &str| {
        let text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        vec![("code", text(code)), ("note", text(note))]
    };
    for (code, note, refusal) in [("abcd", "", "22001"), ("a", "b\0", "22021")] {
        let error = ingest(&mut client, "p:1", vec![batch(code, note)]).await.unwrap_err();
        assert!(error.contains(refusal), "{error}");
    }
    assert_eq!(ingest(&mut client, "p:1", vec![batch("æøå", "x"), batch("a", "y")]).await, Ok(2));

    let coded: DictionaryArray<Int8Type> = ["z", "z"].into_iter().collect();
    let coded = RecordBatch::try_from_iter([("note", Arc::new(coded) as ArrayRef)]).unwrap();
    let command = CommandStatementIngest {
        table: "t".into(),
        options: [uncounted()].into(),
        ..Default::default()
    };
    let data = FlightDataEncoderBuilder::new()
        .with_dictionary_handling(DictionaryHandling::Resend)
        .with_flight_descriptor(Some(FlightDescriptor::new_cmd(command.as_any().encode_to_vec())))
        .build(stream::iter([Ok(coded)]));
    let data = stream::iter(data.try_collect::<Vec<_>>().await.unwrap());
    let reply = client.inner_mut().do_put(data).await.unwrap();
    let place = reply.metadata().get("last_write").unwrap().to_str().unwrap();
    let saved = "SELECT count(*), min(_region || '/' || _position) FROM t WHERE note = 'z'";
    assert_eq!(run(&mut client, saved).await, format!("2|{place}"));
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_is_told_how_many_rows_had_expired() {
    let table = "CREATE TABLE \"år\" (day date) WITH (time_column = 'day', retention = '9 days')";
    let (server, _sql) = Server::with(table).await;
    let days = Arc::new(Date32Array::from(vec![Some(0), None, Some(1), Some(99_999)]));
    let days = RecordBatch::try_from_iter([("day", days as ArrayRef)]).unwrap();
    let command = CommandStatementIngest {
        table: "år".into(),
        options: [uncounted()].into(),
        ..Default::default()
    };
    let data = FlightDataEncoderBuilder::new()
        .with_flight_descriptor(Some(FlightDescriptor::new_cmd(command.as_any().encode_to_vec())))
        .build(stream::iter([Ok(days.clone()), Ok(days)]));
    let data = stream::iter(data.try_collect::<Vec<_>>().await.unwrap());
    let reply = connect(&server).await.inner_mut().do_put(data).await.unwrap();
    let notice = reply.metadata().get("notice").unwrap().to_str().unwrap();
    assert!(notice.starts_with("01T01: 4 rows had already expired"), "{notice}");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_that_is_seen_to_be_closed_early_leaves_nothing() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    let ids = Arc::new(Int64Array::from(vec![1])) as ArrayRef;
    let batch = RecordBatch::try_from_iter([("id", ids)]).unwrap();
    let mut send = async |table: &str, stated: Option<&str>, batches: usize| {
        let options = [("write_id", table)].into_iter().chain(stated.map(|it| ("rows", it)));
        let command = CommandStatementIngest {
            table: table.into(),
            options: options.map(|(key, value)| (key.into(), value.into())).collect(),
            table_definition_options: Some(TableDefinitionOptions {
                if_not_exist: TableNotExistOption::Create.into(),
                if_exists: TableExistsOption::Append.into(),
            }),
            ..Default::default()
        };
        let descriptor = FlightDescriptor::new_cmd(command.as_any().encode_to_vec());
        let encoder = FlightDataEncoderBuilder::new().with_flight_descriptor(Some(descriptor));
        let batches = stream::iter(vec![batch.clone(); batches]).map(Ok);
        let data = encoder.with_schema(batch.schema()).build(batches);
        let data = stream::iter(data.try_collect::<Vec<_>>().await.unwrap());
        client.inner_mut().do_put(data).await.map(drop).map_err(|it| it.message()[..5].to_owned())
    };
    assert_eq!(send("t", Some("2"), 1).await, Err("22026".into()));
    assert_eq!(send("t", Some("two"), 2).await, Err("22023".into()));
    assert_eq!(send("t", None, 1).await, Err("22023".into()));
    assert_eq!(send("t", Some("any"), 0).await, Ok(()));
    assert_eq!(send("t", Some("2"), 2).await, Ok(()));
    assert_eq!(ask(&sql, "FLUSH; SELECT count(*) FROM t").await, "2");
    assert_eq!(send("new", Some("2"), 1).await, Err("22026".into()));
    assert_eq!(ask(&sql, "SELECT * FROM new").await, "42P01");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_with_more_rows_than_a_closed_ingest_is_told_so() {
    let tables = "CREATE TABLE t (id smallint); CREATE TABLE keyed (id bigint PRIMARY KEY)";
    let (server, sql) = Server::with(tables).await;
    let mut client = connect(&server).await;
    let mut send = async |table: &str, number: u32, states_rows: bool, ids: &[i64]| {
        let stated = states_rows.then(|| ("rows".into(), ids.len().to_string()));
        let command = CommandStatementIngest {
            table: table.into(),
            options: [
                stated.unwrap_or_else(uncounted),
                ("write_id".into(), format!("{table}:{number}")),
            ]
            .into(),
            table_definition_options: Some(TableDefinitionOptions {
                if_not_exist: TableNotExistOption::Create.into(),
                if_exists: TableExistsOption::Append.into(),
            }),
            ..Default::default()
        };
        let ids = Arc::new(Int64Array::from(ids.to_vec())) as ArrayRef;
        let batches = stream::iter([Ok(RecordBatch::try_from_iter([("id", ids)]).unwrap())]);
        client.execute_ingest(command, batches).await.map(drop).map_err(|it| it.to_string())
    };
    let is_told =
        |outcome: Result<(), String>| outcome.unwrap_err().contains("22026: rows are missing");
    for table in ["t", "keyed", "new"] {
        assert_eq!(send(table, 1, false, &[1, 2]).await, Ok(()));
        assert!(is_told(send(table, 1, false, &[1, 2, 3]).await));
        assert_eq!(send(table, 2, true, &[4]).await, Ok(()));
        assert!(is_told(send(table, 1, true, &[1, 2, 3]).await));
        // True repeats, one that is cut short itself, and one of an ingest that was known to be whole.
        assert_eq!(send(table, 1, false, &[1, 2]).await, Ok(()));
        assert_eq!(send(table, 1, false, &[1]).await, Ok(()));
        assert_eq!(send(table, 2, false, &[4, 5]).await, Ok(()));
        let ids = format!("FLUSH; SELECT id FROM {table} ORDER BY id");
        assert_eq!(ask(&sql, &ids).await, "1;2;4");
    }
    // A repeat's wrong value is excused, but not its count.
    assert!(is_told(send("t", 1, false, &[1, 2, 99_999]).await));
    sql.batch_execute("SET write_id = 't:1'; INSERT INTO t VALUES (1), (2), (3)").await.unwrap();
    assert_eq!(ask(&sql, "SELECT count(*) FROM t").await, "3");
    sql.batch_execute("DROP TABLE t").await.unwrap();
    assert_eq!(send("t", 1, false, &[7, 8, 9]).await, Ok(()));
    assert_eq!(ask(&sql, "FLUSH; SELECT id FROM t ORDER BY id").await, "7;8;9");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancelled_ingest_saves_nothing_and_leaves_its_name_free() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let options = [("write_id".into(), "p:1".into()), uncounted()].into();
    let command = CommandStatementIngest { table: "t".into(), options, ..Default::default() };
    let batch = |id: i64| {
        Ok(RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from(vec![id])) as _)]).unwrap())
    };
    let data = FlightDataEncoderBuilder::new()
        .with_flight_descriptor(Some(FlightDescriptor::new_cmd(command.as_any().encode_to_vec())))
        .build(stream::iter([1, 2].map(batch)))
        .map_ok(|it| {
            [&[0], &(it.encoded_len() as u32).to_be_bytes()[..], &it.encode_to_vec()].concat()
        });
    let messages: Vec<_> = data.try_collect().await.unwrap();

    // Tonic's own client cannot cancel a call that is still sending.
    let socket = tokio::net::TcpStream::connect(server.gateway.flight).await.unwrap();
    let (mut client, mut connection) = h2::client::handshake(socket).await.unwrap();
    let mut pings = connection.ping_pong().unwrap();
    tokio::spawn(connection);
    let mut put = |messages: &[Vec<u8>], ends: bool| {
        let request = Request::post("http://node/arrow.flight.protocol.FlightService/DoPut");
        let request = request.header("content-type", "application/grpc").body(()).unwrap();
        let (reply, mut body) = client.send_request(request, false).unwrap();
        body.send_data(messages.concat().into(), ends).unwrap();
        (reply, body)
    };
    let (_reply, mut half) = put(&messages[..2], false);
    // A reset would take back what has not left yet.
    for _ in 0..2 {
        pings.ping(h2::Ping::opaque()).await.unwrap();
    }
    half.send_reset(h2::Reason::CANCEL);
    let reply = put(&messages, true).0.await.unwrap();
    assert!(reply.headers().contains_key("last_write"), "{reply:?}");
    assert_eq!(ask(&sql, "FLUSH; SELECT id FROM t ORDER BY id").await, "1;2");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_brings_in_no_value_that_a_copy_could_not() {
    let (server, sql) = Server::with("CREATE TABLE t (kw double precision, day date)").await;
    let mut client = connect(&server).await;
    let batch = |days: i32| {
        let nans = Arc::new(Float64Array::from(vec![f64::NAN, -f64::NAN])) as ArrayRef;
        vec![("kw", nans), ("day", Arc::new(Date32Array::from(vec![0, days])) as ArrayRef)]
    };
    let error = ingest(&mut client, "p:1", vec![batch(i32::MAX - 1)]).await.unwrap_err();
    assert!(error.contains("22008: column day"), "{error}");
    assert_eq!(ingest(&mut client, "p:1", vec![batch(1)]).await, Ok(2));
    let above_zero = "FLUSH; SELECT kw, count(*) FROM t WHERE kw > 0 GROUP BY kw";
    assert_eq!(ask(&sql, above_zero).await, "NaN|2");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_numeric_without_a_scale_travels_as_text_and_never_as_bytes() {
    let (server, _sql) = Server::with("CREATE TABLE t (x numeric)").await;
    let mut client = connect(&server).await;
    let bytes = Arc::new(BinaryArray::from_iter_values([b"\xff"])) as ArrayRef;
    let error = ingest(&mut client, "p:1", vec![vec![("x", bytes)]]).await.unwrap_err();
    assert!(error.contains("0A000"), "{error}");
    let text = Arc::new(StringArray::from(vec!["1.50"])) as ArrayRef;
    assert_eq!(ingest(&mut client, "p:1", vec![vec![("x", text)]]).await, Ok(1));
    assert_eq!(run(&mut client, "SELECT x * x FROM t").await, "2.2500");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_has_the_rights_that_it_has_in_sql() {
    let server = Server::start(Some("tide")).await;
    let admin = server.connect("password=tide").await.unwrap();
    let setup = "CREATE TABLE t (a int); CREATE USER ann PASSWORD 'own'";
    assert_eq!(ask(&admin, setup).await, "");
    let mut client = connect(&server).await;
    for (user, password) in [("ann", "tide"), ("nobody", "tide"), ("tidemark", "own")] {
        let refusal = client.handshake(user, password).await.unwrap_err().to_string();
        assert!(refusal.contains("28P01"), "{refusal}");
    }
    client.handshake("ann", "own").await.unwrap();
    assert_eq!(run(&mut client, "SELECT current_user").await, "ann");
    let row = || vec![vec![("a", Arc::new(Int64Array::from(vec![7])) as ArrayRef)]];
    assert!(run(&mut client, "SELECT * FROM t").await.contains("42501"));
    assert!(ingest(&mut client, "p:1", row()).await.unwrap_err().contains("42501"));

    assert_eq!(ask(&admin, "GRANT SELECT, INSERT ON t TO ann").await, "");
    assert_eq!(ingest(&mut client, "p:1", row()).await, Ok(1));
    assert_eq!(run(&mut client, "SELECT * FROM t").await, "7");
    client.clear_token();
    client.handshake("tidemark", "tide").await.unwrap();
    assert_eq!(run(&mut client, "SELECT current_user").await, "tidemark");

    client.clear_token();
    client.handshake("ann", "own").await.unwrap();
    assert_eq!(ask(&admin, "ALTER ROLE ann NOLOGIN").await, "");
    assert!(run(&mut client, "SELECT 1").await.contains("42501"));
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_of_flight_commits_or_leaves_nothing() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = log_in(&server).await;
    for (id, end, fails) in [(1, Rollback, false), (2, Commit, false), (3, Commit, true)] {
        let transaction = client.begin_transaction().await.unwrap();
        let (insert, own) = (format!("INSERT INTO t VALUES ({id})"), Some(transaction.clone()));
        client.execute_update(insert.clone(), own.clone()).await.unwrap();
        if fails {
            client.execute_update("SELECT 1 / 0".into(), own.clone()).await.unwrap_err();
        }
        assert_eq!(client.end_transaction(transaction, end).await.is_err(), fails);
        let late = client.execute_update(insert, own).await.unwrap_err();
        assert!(late.to_string().contains("25P01"), "{late}");
    }
    assert_eq!(ask(&sql, "FLUSH; SELECT * FROM t").await, "2");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_follows_the_end_of_a_block_in_one_text_waits_for_the_commit() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = log_in(&server).await;
    let cases = [
        ("ROLLBACK; INSERT INTO t VALUES (1)", Rollback),
        ("INSERT INTO t VALUES (2); COMMIT; INSERT INTO t VALUES (3)", Rollback),
        ("INSERT INTO t VALUES (4); ROLLBACK; INSERT INTO t VALUES (5)", Commit),
        ("BEGIN; COMMIT; BEGIN; INSERT INTO t VALUES (6); COMMIT; DELETE FROM t", Rollback),
    ];
    for (text, end) in cases {
        let transaction = client.begin_transaction().await.unwrap();
        client.execute_update(text.into(), Some(transaction.clone())).await.unwrap();
        client.end_transaction(transaction, end).await.unwrap();
    }
    let all = "FLUSH; SELECT string_agg(id::text, ',' ORDER BY id) FROM t";
    assert_eq!(ask(&sql, all).await, "2,5,6");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_rounds_nanoseconds_as_their_text_is_rounded() {
    let create = "CREATE TABLE t (n bigint, at timestamp, zoned timestamptz, span interval)";
    let (server, sql) = Server::with(create).await;
    let mut client = connect(&server).await;
    let nanos = vec![-1500, -900, -400, 400, 500, 900, 1500, 999_999_999];
    let times = TimestampNanosecondArray::from(nanos.clone());
    let batch: Vec<(_, ArrayRef)> = vec![
        ("n", Arc::new(Int64Array::from(nanos.clone()))),
        ("at", Arc::new(times.clone())),
        ("zoned", Arc::new(times.with_timezone("+01:00"))),
        ("span", Arc::new(DurationNanosecondArray::from(nanos.clone()))),
    ];
    assert_eq!(ingest(&mut client, "p:1", vec![batch]).await, Ok(8));
    for n in nanos {
        let (second, sign) =
            if n < 0 { ("1969-12-31 23:59:59", '-') } else { ("1970-01-01 00:00:00", '+') };
        let at = format!("{second}.{:09}", n.rem_euclid(1_000_000_000));
        let span = format!("{sign}0:00:00.{:09}", n.abs());
        let same = format!(
            "FLUSH; SELECT at = '{at}', zoned = '{at}Z', span = '{span}' FROM t WHERE n = {n}"
        );
        assert_eq!(ask(&sql, &same).await, "t|t|t", "{n}");
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_that_sends_nothing_is_told_why_it_fails() {
    let (server, _sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    let error = client.do_put(stream::empty()).await.err().unwrap().to_string();
    assert!(error.contains("08P01") && error.contains("a record batch with no rows"), "{error}");
    server.stop().await;
}

fn ids(ids: &[Option<i64>]) -> Vec<(&'static str, ArrayRef)> {
    vec![("id", Arc::new(Int64Array::from(ids.to_vec())))]
}

/// The error of a query that fails only once its rows are fetched.
async fn fetch_error(client: &mut Flight, mut info: FlightInfo) -> String {
    match client.do_get(info.endpoint.remove(0).ticket.unwrap()).await {
        Ok(rows) => rows.try_collect::<Vec<_>>().await.unwrap_err().to_string(),
        Err(error) => error.to_string(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_failed_commit_nothing_is_saved_outside_a_transaction() {
    let setup = "CREATE TABLE t (id bigint); CREATE TABLE k (id int PRIMARY KEY, n int);
        INSERT INTO k VALUES (1, 0)";
    let (server, sql) = Server::with(setup).await;
    run_each(&sql, &["CREATE SCHEMA kept"]).await;
    let mut client = log_in(&server).await;
    let transaction = client.begin_transaction().await.unwrap();
    let add = client.prepare("UPDATE k SET n = n + 10".into(), Some(transaction.clone()));
    let mut add = add.await.unwrap();
    add.execute_update().await.unwrap();
    assert_eq!(ask(&sql, "UPDATE k SET n = 1").await, "");
    let conflict = client.end_transaction(transaction, Commit).await.unwrap_err();
    assert!(conflict.to_string().contains("40001"), "{conflict}");

    let refusals = [
        add.execute_update().await.unwrap_err().to_string(),
        ingest(&mut client, "p:1", vec![ids(&[Some(1)])]).await.unwrap_err(),
        run(&mut client, "DROP TABLE t").await,
        run(&mut client, "DROP SCHEMA kept CASCADE").await,
    ];
    assert!(refusals.iter().all(|it| it.contains("25P02")), "{refusals:?}");
    assert_eq!(run(&mut client, "FLUSH; SELECT n, (SELECT count(*) FROM t) FROM k").await, "1|0");

    let transaction = client.begin_transaction().await.unwrap();
    add.execute_update().await.unwrap();
    client.end_transaction(transaction, Commit).await.unwrap();
    add.execute_update().await.unwrap();
    assert_eq!(ask(&sql, "SELECT n FROM k").await, "21");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_calls_that_a_driver_makes_by_itself_succeed_where_statements_are_refused() {
    let server = Server::start(Some("tide")).await;
    let admin = server.connect("password=tide").await.unwrap();
    assert_eq!(ask(&admin, "CREATE USER ann PASSWORD 'own'").await, "");
    let (mut client, mut reconnected) = (connect(&server).await, connect(&server).await);
    let question = || vec![SqlInfo::FlightSqlServerTransaction];
    assert!(client.get_sql_info(question()).await.unwrap_err().to_string().contains("28P01"));
    client.handshake("ann", "own").await.unwrap();
    assert_eq!(ask(&admin, "ALTER ROLE ann NOLOGIN").await, "");
    let info = client.get_sql_info(question()).await.unwrap();
    assert_eq!(fetch(&mut client, info).await, ["8", "{int32_bitmask=1}"]);

    reconnected.set_token(client.token().unwrap().clone());
    for (client, refusal) in [(&mut client, "42501"), (&mut reconnected, "28000")] {
        client.begin_transaction().await.unwrap();
        assert!(run(client, "SELECT 1").await.contains(refusal));
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_fails_on_a_row_fails_its_transaction() {
    let (server, sql) = Server::with(&format!("CREATE TABLE t (id int); {}", numbers(3))).await;
    let mut client = log_in(&server).await;
    let failing = "SELECT 1 / (i - 2) FROM n";
    let text = format!("INSERT INTO t VALUES (1); {failing}");
    let error = client.execute(text.clone(), None).await.unwrap_err();
    assert!(error.to_string().contains("22012"), "{error}");
    assert_eq!(run(&mut client, "INSERT INTO t VALUES (2); SELECT sum(i) FROM n").await, "6");

    let transaction = client.begin_transaction().await.unwrap();
    let info = client.execute(text, Some(transaction.clone())).await.unwrap();
    let late = client.execute(failing.into(), Some(transaction.clone())).await.unwrap();
    assert!(fetch_error(&mut client, info).await.contains("22012"));
    let error = client.end_transaction(transaction, Commit).await.unwrap_err();
    assert!(error.to_string().contains("25P02"), "{error}");

    // The query of an earlier transaction does not fail this one.
    let transaction = client.begin_transaction().await.unwrap();
    run(&mut client, "INSERT INTO t VALUES (3)").await;
    assert!(fetch_error(&mut client, late).await.contains("22012"));
    client.end_transaction(transaction, Commit).await.unwrap();
    assert_eq!(ask(&sql, "FLUSH; SELECT id FROM t ORDER BY id").await, "2;3");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ingests_with_and_without_nulls_commit_together() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = log_in(&server).await;
    let transaction = client.begin_transaction().await.unwrap();
    // A batch without NULLs gets a schema that forbids them.
    for id in [Some(1), None] {
        assert_eq!(ingest(&mut client, "p:1", vec![ids(&[id])]).await, Ok(1));
    }
    client.end_transaction(transaction, Commit).await.unwrap();
    assert_eq!(ask(&sql, "FLUSH; SELECT count(*), count(id) FROM t").await, "2|1");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_that_its_client_has_abandoned_gives_way_to_the_next_call() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    let batch = RecordBatch::try_from_iter(ids(&[Some(1)])).unwrap();
    let command = CommandStatementIngest {
        table: "t".into(),
        options: [uncounted()].into(),
        ..Default::default()
    };
    let (mut own, batches) = (client.clone(), stream::iter([Ok(batch)]).chain(stream::pending()));
    let abandoned = tokio::spawn(async move { own.execute_ingest(command, batches).await });
    let active = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active'";
    while ask(&sql, active).await != "2" {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let next = run(&mut client, "FLUSH; SELECT count(*) FROM t");
    assert_eq!(tokio::time::timeout(Duration::from_secs(120), next).await.unwrap(), "0");
    assert!(abandoned.await.unwrap().unwrap_err().to_string().contains("57014"));
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_text_parameter_with_a_nul_is_refused() {
    let (server, sql) = Server::with("CREATE TABLE t (word text)").await;
    let mut client = connect(&server).await;
    let mut insert = client.prepare("INSERT INTO t VALUES ($1)".into(), None).await.unwrap();
    let word = Arc::new(StringArray::from(vec!["a\0b"])) as ArrayRef;
    insert.set_parameters(RecordBatch::try_from_iter([("$1", word)]).unwrap()).unwrap();
    let refusal = insert.execute_update().await.unwrap_err().to_string();
    assert!(refusal.contains("invalid byte sequence"), "{refusal}");
    sql.batch_execute("FLUSH").await.unwrap();
    assert_eq!(ask(&sql, "SELECT count(*) FROM t").await, "0");
    server.stop().await;
}

fn under_names(query: String, names: &[&str]) -> tonic::Request<FlightDescriptor> {
    let command = arrow_flight::sql::CommandStatementQuery { query, transaction_id: None };
    let mut request =
        tonic::Request::new(FlightDescriptor::new_cmd(command.as_any().encode_to_vec()));
    for name in names {
        request.metadata_mut().append("write_id", name.parse().unwrap());
    }
    request
}

#[tokio::test(flavor = "multi_thread")]
async fn a_header_names_the_write_whatever_comes_before_it() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    let starts =
        ["COMMIT", "ROLLBACK", "RESET ALL", "CREATE TABLE IF NOT EXISTS u (n int); COMMIT"];
    for (n, start) in starts.into_iter().enumerate() {
        for _ in 0..2 {
            let text = format!("{start}; INSERT INTO t VALUES ({n})");
            let request = under_names(text, &[&format!("p:{n}")]);
            client.inner_mut().get_flight_info(request).await.unwrap();
        }
    }
    client.handshake("tidemark", "tide").await.unwrap();
    let retried = "ROLLBACK; BEGIN; SAVEPOINT a; INSERT INTO t VALUES (9); ROLLBACK TO a; \
                   INSERT INTO t VALUES (8); COMMIT";
    let calls = [
        (retried, "p:8"),
        (retried, "p:8"),
        // A name that the COMMIT has saved is not given to the next block.
        ("BEGIN; INSERT INTO t VALUES (4)", "p:4"),
        ("COMMIT; BEGIN", "p:4"),
        ("INSERT INTO t VALUES (5); COMMIT", ""),
        ("BEGIN; INSERT INTO t VALUES (6)", "p:6"),
        ("COMMIT; INSERT INTO t VALUES (7)", "p:6"),
    ];
    for (text, name) in calls {
        let mut caller = client.clone();
        if !name.is_empty() {
            caller.set_header("write_id", name);
        }
        caller.execute_update(text.into(), None).await.unwrap();
    }
    let all = "FLUSH; SELECT string_agg(id::text, ',' ORDER BY id) FROM t";
    assert_eq!(ask(&sql, all).await, "0,1,2,3,4,5,6,7,8");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_header_names_a_write_behind_the_end_of_an_earlier_calls_block() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    client.handshake("tidemark", "tide").await.unwrap();
    let cases = [
        ("COMMIT", "p:0"),
        ("ROLLBACK", "p:1"),
        ("ROLLBACK TO a", "p:2"),
        ("SET write_id = 'undone:1'; ROLLBACK", "p:3"),
        ("COMMIT; SET write_id = 'own:1'", "own:1"),
    ];
    for (n, (start, saved_as)) in cases.into_iter().enumerate() {
        client.execute_update("BEGIN; SAVEPOINT a".into(), None).await.unwrap();
        let write = format!("INSERT INTO t VALUES ({n}); COMMIT");
        for (text, name) in [(format!("{start}; {write}"), &*format!("p:{n}")), (write, saved_as)] {
            let mut caller = client.clone();
            caller.set_header("write_id", name);
            caller.execute_update(text, None).await.unwrap();
        }
    }
    let all = "FLUSH; SELECT string_agg(id::text, ',' ORDER BY id) FROM t";
    assert_eq!(ask(&sql, all).await, "0,1,2,3,4");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_header_outlasts_the_writes_that_are_rolled_back() {
    roll_back_under_headers("INSERT INTO t VALUES (").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_follows_a_repeat_that_has_used_up_its_header() {
    roll_back_under_headers(UNBOUND_WRITE).await;
}

/// It fails at binding, which a repeat excuses.
const UNBOUND_WRITE: &str = "INSERT INTO missing VALUES (1)";

async fn roll_back_under_headers(failing: &str) {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    client.handshake("tidemark", "tide").await.unwrap();
    let undone = "INSERT INTO t VALUES (99)";
    let tries: [&[&str]; 8] = [
        &[&format!("{undone}; ROLLBACK TO a; $; COMMIT")],
        &[&format!("{undone}; ROLLBACK; $")],
        &[undone, "ROLLBACK TO a", "$", "COMMIT"],
        &[failing, "ROLLBACK", "BEGIN", "$", "COMMIT"],
        &[failing, "COMMIT; $"],
        &["$; SAVEPOINT b", failing, "ROLLBACK TO b", "COMMIT"],
        &[undone, "ROLLBACK TO a", "COMMIT; $"],
        &[&format!("{undone}; ROLLBACK TO a; COMMIT; $")],
    ];
    let tries = tries.into_iter().enumerate();
    for ((n, calls), is_repeat) in tries.flat_map(|it| [(it, false), (it, true)]) {
        let fails = !is_repeat || failing != UNBOUND_WRITE;
        client.execute_update("BEGIN; SAVEPOINT a".into(), None).await.unwrap();
        let mut caller = client.clone();
        caller.set_header("write_id", format!("p:{n}"));
        for &call in calls {
            let text = call.replace('$', &format!("INSERT INTO t VALUES ({n})"));
            let outcome = caller.execute_update(text, None).await;
            let is_refused = !fails && n == 4 && call != failing;
            let must_fail = fails && call == failing || is_refused;
            assert_eq!(outcome.is_err(), must_fail, "{n}: {call}: {outcome:?}");
            assert_eq!(format!("{outcome:?}").contains("55000"), is_refused);
        }
    }
    // A header comes too late for a write that stays, also where its block has failed.
    let unnamed = format!("BEGIN; {undone}; SAVEPOINT a; INSERT INTO missing VALUES (1)");
    client.execute_update(unnamed, None).await.unwrap_err();
    client.set_header("write_id", "p:8");
    let late = client.execute_update("ROLLBACK TO a; COMMIT".into(), None).await.unwrap_err();
    assert!(late.to_string().contains("25001"), "{late}");
    let text = "ROLLBACK; INSERT INTO t VALUES (8)";
    client.prepare(text.into(), None).await.unwrap().execute_update().await.unwrap();
    let all = "FLUSH; SELECT string_agg(id::text, ',' ORDER BY id) FROM t";
    assert_eq!(ask(&sql, all).await, "0,1,2,3,4,5,6,7,8");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_with_two_names_is_refused() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    for (names, is_refused) in [(["p:1", "p:1"], false), (["p:1", "p:2"], true)] {
        let request = under_names("INSERT INTO t VALUES (1)".into(), &names);
        let error = client.inner_mut().get_flight_info(request).await.err();
        assert_eq!(error.map(|it| it.message().starts_with("22023")), is_refused.then_some(true));
    }
    assert_eq!(ask(&sql, "FLUSH; SELECT count(*) FROM t").await, "1");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_under_another_name_than_its_writes_saves_nothing() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = log_in(&server).await;
    let cases = [(1, None, "p:1"), (2, Some("p:2"), "p:2"), (3, Some("p:2"), "p:3")];
    for (id, of_write, of_commit) in cases {
        let (mut writer, mut committer) = (client.clone(), client.clone());
        let transaction = client.begin_transaction().await.unwrap();
        if let Some(name) = of_write {
            writer.set_header("write_id", name);
        }
        assert_eq!(run(&mut writer, &format!("INSERT INTO t VALUES ({id})")).await, "");
        committer.set_header("write_id", of_commit);
        let error = committer.end_transaction(transaction, Commit).await.err();
        let is_refused = of_write != Some(of_commit);
        assert_eq!(error.map(|it| it.to_string().contains("25001")), is_refused.then_some(true));
    }
    assert!(run(&mut client, "INSERT INTO t VALUES (4)").await.contains("25P02"));
    assert_eq!(ask(&sql, "FLUSH; SELECT id FROM t").await, "2");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_without_a_handshake_is_given_the_token_that_shows_a_reconnect() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let (mut client, mut reconnected) = (connect(&server).await, connect(&server).await);
    let body = ActionBeginTransactionRequest {}.as_any().encode_to_vec();
    let reply = client.inner_mut().do_action(Action::new("BeginTransaction", body)).await.unwrap();
    let header = reply.metadata().get("authorization").unwrap().to_str().unwrap();
    for client in [&mut client, &mut reconnected] {
        client.set_token(header.strip_prefix("Bearer ").unwrap().into());
    }
    assert_eq!(ingest(&mut client, "p:1", vec![ids(&[Some(1)])]).await, Ok(1));
    let refusal = ingest(&mut reconnected, "p:1", vec![ids(&[Some(2)])]).await.unwrap_err();
    assert!(refusal.contains("28000"), "{refusal}");
    assert_eq!(ask(&sql, "FLUSH; SELECT count(*) FROM t").await, "0");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_update_of_one_statement_says_where_it_stands_and_whether_it_is_a_repeat() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    let mut update = async |query: &str| {
        let command = CommandStatementUpdate { query: query.into(), transaction_id: None };
        let command = FlightDescriptor::new_cmd(command.as_any().encode_to_vec());
        let data = arrow_flight::FlightData::new().with_descriptor(command);
        let mut request = tonic::Request::new(stream::iter([data]));
        request.metadata_mut().insert("write_id", "p:1".parse().unwrap());
        let reply = client.inner_mut().do_put(request).await.unwrap();
        let header = |name| Some(reply.metadata().get(name)?.to_str().unwrap().to_owned());
        (header("last_write"), header("repeat"))
    };
    let first = update("INSERT INTO t VALUES (1)").await;
    let place = ask(&sql, "FLUSH; SELECT _region || '/' || _position FROM t").await;
    assert_eq!(first, (Some(place), None));
    assert_eq!(update("INSERT INTO t VALUES (1)").await.1.as_deref(), Some("true"));
    assert_eq!(update("FLUSH").await, (None, None));
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_ingest_that_has_created_its_table_can_be_sent_again() {
    let (server, sql) = Server::with("").await;
    let mut client = connect(&server).await;
    for (table, if_exists) in [("a", TableExistsOption::Fail), ("b", TableExistsOption::Replace)] {
        let (if_not_exist, if_exists) = (TableNotExistOption::Create.into(), if_exists.into());
        let mut send = async |name: &str| {
            let command = CommandStatementIngest {
                table: table.into(),
                table_definition_options: Some(TableDefinitionOptions { if_not_exist, if_exists }),
                options: [("write_id".into(), format!("{table}:{name}")), uncounted()].into(),
                ..Default::default()
            };
            let rows = RecordBatch::try_from_iter(ids(&[Some(1), Some(2)])).unwrap();
            client.execute_ingest(command, stream::iter([Ok(rows)])).await.ok()
        };
        assert_eq!([send("1").await, send("1").await, send("2").await], [Some(2), Some(2), None]);
        assert_eq!(ask(&sql, &format!("FLUSH; SELECT count(*) FROM {table}")).await, "2");
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_setting_without_a_handshake_is_given_the_token_that_shows_a_reconnect() {
    let (server, _sql) = Server::with("").await;
    let cases = [
        ("SELECT 1", false),
        ("SET LOCAL TIME ZONE 'Europe/Oslo'", false),
        ("SET TIME ZONE 'Europe/Oslo'", true),
        ("CREATE TEMP TABLE t (n int)", true),
    ];
    for (query, has_token) in cases {
        let command =
            arrow_flight::sql::CommandStatementQuery { query: query.into(), transaction_id: None };
        let command = FlightDescriptor::new_cmd(command.as_any().encode_to_vec());
        let reply = connect(&server).await.inner_mut().get_flight_info(command).await.unwrap();
        assert_eq!(reply.metadata().contains_key("authorization"), has_token, "{query}");
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_is_named_only_when_it_is_prepared_is_refused() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    let body = ActionCreatePreparedStatementRequest {
        query: "INSERT INTO t VALUES (1)".into(),
        transaction_id: None,
    };
    let action = Action::new("CreatePreparedStatement", body.as_any().encode_to_vec());
    let mut request = tonic::Request::new(action);
    request.metadata_mut().insert("write_id", "p:1".parse().unwrap());
    let mut reply = client.inner_mut().do_action(request).await.unwrap().into_inner();
    let reply = Any::decode(reply.message().await.unwrap().unwrap().body).unwrap();
    let prepared: ActionCreatePreparedStatementResult = reply.unpack().unwrap().unwrap();
    let command = CommandPreparedStatementQuery {
        prepared_statement_handle: prepared.prepared_statement_handle,
    };
    for (name, refusal) in [("", Some("22023")), ("p:1", None), ("p:1", None), ("", None)] {
        let mut request =
            tonic::Request::new(FlightDescriptor::new_cmd(command.as_any().encode_to_vec()));
        request.metadata_mut().insert("write_id", name.parse().unwrap());
        let error = client.inner_mut().get_flight_info(request).await.err();
        assert_eq!(error.as_ref().map(|it| &it.message()[..5]), refusal);
    }
    assert_eq!(ask(&sql, "FLUSH; SELECT count(*) FROM t").await, "2");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ingest_in_repeatable_read_overwrites_no_later_change() {
    let (server, other) = Server::with("CREATE TABLE t (id int PRIMARY KEY, v int)").await;
    let mut client = connect(&server).await;
    client.handshake("tidemark", "").await.unwrap();
    let row = ["id", "v"].map(|name| (name, Arc::new(Int64Array::from(vec![1])) as ArrayRef));
    for (changed, is_refused, rows) in [(1, true, "100;0"), (2, false, "1;100")] {
        assert_eq!(ask(&other, "INSERT INTO t VALUES (1, 0), (2, 0)").await, "");
        assert_eq!(run(&mut client, "BEGIN ISOLATION LEVEL REPEATABLE READ").await, "");
        assert_eq!(ingest(&mut client, &format!("p:{changed}"), vec![row.to_vec()]).await, Ok(1));
        assert_eq!(
            ask(&other, &format!("UPDATE t SET v = v + 100 WHERE id = {changed}")).await,
            ""
        );
        let outcome = run(&mut client, "COMMIT").await;
        assert_eq!(outcome.contains("40001"), is_refused, "{outcome}");
        assert_eq!(ask(&other, "SELECT v FROM t ORDER BY id").await, rows);
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn parameters_that_may_have_been_cut_short_need_a_transaction() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut client = connect(&server).await;
    client.handshake("tidemark", "tide").await.unwrap();
    let request = ActionCreatePreparedStatementRequest {
        query: "INSERT INTO t VALUES ($1)".into(),
        transaction_id: None,
    };
    let action = Action::new("CreatePreparedStatement", request.as_any().encode_to_vec());
    let reply = client.do_action(action).await.unwrap().message().await.unwrap().unwrap();
    let prepared: ActionCreatePreparedStatementResult =
        Any::decode(reply.body).unwrap().unpack().unwrap().unwrap();
    let prepared_statement_handle = prepared.prepared_statement_handle;
    let command = arrow_flight::sql::CommandPreparedStatementUpdate { prepared_statement_handle };
    let descriptor = FlightDescriptor::new_cmd(command.as_any().encode_to_vec());
    for (begin, batches, rows) in [("", 1, "1"), ("", 2, "1"), ("BEGIN", 2, "3")] {
        run(&mut client, begin).await;
        let batch = RecordBatch::try_from_iter([("$1", Arc::new(Int64Array::from(vec![1])) as _)]);
        let encoder =
            FlightDataEncoderBuilder::new().with_flight_descriptor(Some(descriptor.clone()));
        let data = encoder.build(stream::repeat(batch.unwrap()).take(batches).map(Ok));
        let outcome = client.do_put(data.map(Result::unwrap)).await.map(drop);
        assert_eq!(format!("{outcome:?}").contains("22023"), (begin, batches) == ("", 2));
        run(&mut client, "COMMIT").await;
        assert_eq!(ask(&sql, "FLUSH; SELECT count(*) FROM t").await, rows);
    }
    server.stop().await;
}

/// The JDBC driver puts milliseconds into a parameter of any unit, and never begins a transaction.
#[tokio::test(flavor = "multi_thread")]
async fn javas_clients_are_asked_for_milliseconds_and_told_of_no_rollback() {
    let (server, sql) = Server::with("CREATE TABLE t (a timestamptz, b timestamp)").await;
    let endpoint = Endpoint::from_shared(format!("http://{}", server.gateway.flight)).unwrap();
    let endpoint = endpoint.user_agent("grpc-java-netty/1.71.0").unwrap();
    let mut client = Flight::new(endpoint.connect().await.unwrap());
    let mut insert = client.prepare("INSERT INTO t VALUES ($1, $2)".into(), None).await.unwrap();
    let schema = Arc::new(insert.parameter_schema().unwrap().clone());
    let millis = Int64Array::from(vec![1_799_150_400_123]);
    let columns = schema.fields().iter().map(|it| arrow::compute::cast(&millis, it.data_type()));
    let columns = columns.map(Result::unwrap).collect();
    insert.set_parameters(RecordBatch::try_new(schema, columns).unwrap()).unwrap();
    assert_eq!(insert.execute_update().await.unwrap(), 1);
    let saved = "2027-01-05 12:00:00.123+00|2027-01-05 12:00:00.123";
    assert_eq!(ask(&sql, "FLUSH; TABLE t").await, saved);
    let info = client.get_sql_info(vec![SqlInfo::SqlTransactionsSupported]).await.unwrap();
    assert_eq!(fetch(&mut client, info).await[1..], ["{bool_value=false}"]);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_of_one_socket_share_no_transaction_or_setting() {
    let (server, sql) = Server::with("CREATE TABLE t (id bigint)").await;
    let mut first = connect(&server).await;
    let (mut second, mut third) = (first.clone(), first.clone());
    first.handshake("tidemark", "tide").await.unwrap();
    second.handshake("tidemark", "tide").await.unwrap();
    assert_eq!(
        run(&mut first, "BEGIN; SET TIME ZONE 'Asia/Tokyo'; INSERT INTO t VALUES (1)").await,
        ""
    );
    for other in [&mut second, &mut third] {
        assert_eq!(run(other, "INSERT INTO t VALUES (10); SHOW timezone").await, "UTC");
    }
    assert_eq!(run(&mut first, "SHOW timezone").await, "Asia/Tokyo");
    assert_eq!(run(&mut first, "ROLLBACK").await, "");
    assert_eq!(ask(&sql, "FLUSH; SELECT sum(id) FROM t").await, "20");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_setting_without_a_handshake_serves_only_the_caller_that_takes_its_token() {
    let (server, _sql) = Server::with("").await;
    let mut setter = connect(&server).await;
    let mut other = setter.clone();
    let query = "SET TIME ZONE 'Asia/Tokyo'".into();
    let command = arrow_flight::sql::CommandStatementQuery { query, transaction_id: None };
    let command = FlightDescriptor::new_cmd(command.as_any().encode_to_vec());
    let reply = setter.inner_mut().get_flight_info(command).await.unwrap();
    assert!(run(&mut other, "SHOW timezone").await.contains("08004"));
    let header = reply.metadata().get("authorization").unwrap().to_str().unwrap();
    setter.set_token(header.strip_prefix("Bearer ").unwrap().into());
    assert_eq!(run(&mut setter, "SHOW timezone").await, "Asia/Tokyo");
    assert_eq!(run(&mut other, "SHOW timezone").await, "UTC");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_logs_in_for_each_call_keeps_few_sessions_and_displaces_none_with_state() {
    let (server, sql) = Server::with("").await;
    let mut keeper = connect(&server).await;
    let socket = keeper.clone();
    keeper.handshake("tidemark", "tide").await.unwrap();
    assert_eq!(run(&mut keeper, "SET TIME ZONE 'Asia/Tokyo'").await, "");
    for _ in 0..100 {
        let mut caller = socket.clone();
        caller.handshake("tidemark", "tide").await.unwrap();
        assert_eq!(run(&mut caller, "SELECT 1").await, "1");
    }
    assert_eq!(ask(&sql, "SELECT count(*) < 40 FROM pg_stat_activity").await, "t");
    assert_eq!(run(&mut keeper, "SHOW timezone").await, "Asia/Tokyo");
    server.stop().await;
}
