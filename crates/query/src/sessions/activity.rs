//! `pg_stat_activity`: the sessions of every node that answers.

use datafusion::common::ScalarValue;
use tidemark_base::NodeId;
use tidemark_catalog::ColumnType::{self, BigInt, Int, Text, TimestampTz};
use tidemark_catalog::access::Rights;

use super::directory::Listed;
use super::{Protocol, Sessions, Standing};
use crate::system::{HIDDEN, Row, time};

/// PostgreSQL's, and then two of our own.
pub(crate) const COLUMNS: [(&str, ColumnType); 24] = [
    ("datid", BigInt),
    ("datname", Text),
    ("pid", Int),
    ("leader_pid", Int),
    ("usesysid", BigInt),
    ("usename", Text),
    ("application_name", Text),
    ("client_addr", Text),
    ("client_hostname", Text),
    ("client_port", Int),
    ("backend_start", TimestampTz),
    ("xact_start", TimestampTz),
    ("query_start", TimestampTz),
    ("state_change", TimestampTz),
    ("wait_event_type", Text),
    ("wait_event", Text),
    ("state", Text),
    ("backend_xid", BigInt),
    ("backend_xmin", BigInt),
    ("query_id", BigInt),
    ("query", Text),
    ("backend_type", Text),
    ("node_id", Int),
    ("protocol", Text),
];
const DATABASE_OID: i64 = 1;

pub(crate) async fn rows(sessions: &Sessions, rights: &Rights<'_>) -> Vec<Row> {
    let nodes = sessions.list_everywhere().await.into_iter();
    nodes.flat_map(|(node, all)| all.into_iter().map(move |it| row(node, it, rights))).collect()
}

/// As in PostgreSQL, a stranger sees who is connected, but not from where or to do what.
fn row(node: NodeId, Listed { pid, client, began, activity }: Listed, rights: &Rights) -> Row {
    let is_shown = rights.includes(client.user.role);
    let (shown, address) = (is_shown.then_some(&activity), is_shown.then_some(client.address));
    let state = shown.map(|activity| match activity.standing {
        _ if activity.works > 0 => "active",
        Standing::Idle => "idle",
        Standing::InTransaction => "idle in transaction",
        Standing::InFailedTransaction => "idle in transaction (aborted)",
    });
    let waiting = shown.filter(|activity| activity.works == 0);
    let protocol = match client.protocol {
        Protocol::Postgres => "postgresql",
        Protocol::Flight => "flight",
        Protocol::Http => "http",
    };
    vec![
        DATABASE_OID.into(),
        "tidemark".into(),
        pid.into(),
        ScalarValue::Int32(None),
        (client.user.role.oid() as i64).into(),
        (*client.user.name).into(),
        activity.application_name.as_str().into(),
        ScalarValue::Utf8(address.map(|address| address.ip().to_string())),
        ScalarValue::Utf8(None),
        address.map(|address| i32::from(address.port())).into(),
        time(shown.map(|_| began)),
        time(shown.and_then(|activity| activity.transaction_began)),
        time(shown.and_then(|activity| activity.statement_began)),
        time(shown.map(|activity| activity.changed)),
        waiting.map(|_| "Client").into(),
        waiting.map(|_| "ClientRead").into(),
        state.into(),
        ScalarValue::Int64(None),
        ScalarValue::Int64(None),
        ScalarValue::Int64(None),
        shown.map_or(HIDDEN, |activity| &activity.sql).into(),
        "client backend".into(),
        (node.0 as i32).into(),
        protocol.into(),
    ]
}
