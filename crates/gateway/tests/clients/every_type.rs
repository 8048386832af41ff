//! Every column type goes through what must work for all of them.

use super::*;

/// Each type, as `format_type` names it, with a value as it is shown.
const SCALARS: [(&str, &str); 21] = [
    ("boolean", "t"),
    ("smallint", "1"),
    ("integer", "1"),
    ("bigint", "1"),
    ("real", "1.5"),
    ("double precision", "1.5"),
    ("numeric", "1.50"),
    ("numeric(5,2)", "1.50"),
    ("text", "a"),
    ("character varying(3)", "a"),
    ("date", "2027-01-02"),
    ("timestamp without time zone", "2027-01-02 03:04:05"),
    ("timestamp with time zone", "2027-01-02 03:04:05+00"),
    ("interval", "01:00:00"),
    ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
    ("time without time zone", "10:00:00"),
    ("time(0) without time zone", "10:00:00"),
    ("timestamp(2) without time zone", "2027-01-02 03:04:05"),
    ("timestamp(3) with time zone", "2027-01-02 03:04:05+00"),
    ("json", "[1]"),
    ("jsonb", "[1]"),
];

/// Those and their arrays.
fn types() -> Vec<(String, &'static str)> {
    let bare = SCALARS.iter().filter(|(of, _)| !of.contains('('));
    let arrays = bare.map(|(of, _)| (format!("{of}[]"), "{NULL}"));
    SCALARS.iter().map(|&(of, value)| (of.into(), value)).chain(arrays).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_takes_rows_after_a_required_column_is_dropped_or_made_optional() {
    let (server, client) = Server::with("").await;
    let each = |item: &dyn Fn(usize, &str, &str) -> String| {
        let items = types().into_iter().enumerate().map(|(n, (of, value))| item(n, &of, value));
        items.collect::<Vec<_>>().join(", ")
    };
    let columns = each(&|n, of, _| format!("c{n} {of} NOT NULL"));
    let values = each(&|_, _, value| format!("'{value}'"));
    for key in ["", "PRIMARY KEY"] {
        for change in ["DROP COLUMN NAME", "ALTER COLUMN NAME DROP NOT NULL"] {
            let changes = each(&|n, _, _| change.replace("NAME", &format!("c{n}")));
            let statements = [
                "DROP TABLE IF EXISTS t",
                &format!("CREATE TABLE t (id int {key}, n int, {columns})"),
                &format!("INSERT INTO t VALUES (1, 1, {values})"),
                &format!("ALTER TABLE t {changes}"),
                "INSERT INTO t (id, n) VALUES (2, 2)",
                "UPDATE t SET n = n + 1",
            ];
            run_each(&client, &statements).await;
            let mut copy = Box::pin(client.copy_in("COPY t (id, n) FROM STDIN").await.unwrap());
            futures::SinkExt::send(&mut copy, &b"3\t4\n"[..]).await.unwrap();
            assert_eq!(copy.as_mut().finish().await.map_err(code), Ok(1));

            let kept = if change.starts_with("DROP") { Vec::new() } else { types() };
            let old = String::from_iter(kept.iter().flat_map(|(_, value)| ["|", value]));
            let new = "|NULL".repeat(kept.len());
            let rows = ask(&client, "FLUSH; SELECT * FROM t ORDER BY id").await;
            assert_eq!(rows, format!("1|2{old};2|3{new};3|4{new}"), "{key} {change}");
        }
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_catalog_joins_every_column_with_its_type() {
    let columns = types().into_iter().enumerate().map(|(n, (of, _))| format!("c{n} {of}"));
    let table = format!("CREATE TABLE t ({})", Vec::from_iter(columns).join(", "));
    let (server, client) = Server::with(&table).await;
    let query = "SELECT format_type(t.oid, atttypmod), attndims, format_type(e.oid, -1),
            t.typinput = 'pg_catalog.array_in'::regproc,
            pg_type_is_visible(t.oid) AND to_regtype(t.typname) = t.oid
        FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        LEFT JOIN pg_type e ON e.oid = t.typelem AND e.typarray = t.oid AND t.typname = '_' || e.typname
        WHERE attrelid = 't'::regclass ORDER BY attnum";
    let expected = types().into_iter().map(|(of, _)| match of.strip_suffix("[]") {
        Some(element) => format!("{of}|1|{element}|t|t"),
        None => format!("{of}|0|NULL|f|t"),
    });
    assert_eq!(ask(&client, query).await, Vec::from_iter(expected).join(";"));
    server.stop().await;
}
