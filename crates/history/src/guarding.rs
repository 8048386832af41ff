//! A role gets a right, uses it on every node, loses it, and tries again on the same connections.
//! One more connection has by then written in an open transaction, or subscribed.
//!
//! Each round has a role of its own, since a GRANT that is in doubt may take effect at any time.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::TryStreamExt;
use futures::future::{OptionFuture, join_all, ready};
use tokio::time::sleep;
use tokio_postgres::CopyOutStream;

use crate::connection::{Connection, RETRY_PAUSE, Shared, within};
use crate::record::{Action, Failure, When};
use crate::run::MOST_WATCHED_NODES;
use crate::schema::{GUARDED, GUESTS, WATCHED};

/// A guest outwaits most pauses, so that it hears what a node says as it wakes.
const TIMEOUT: Duration = Duration::from_secs(12);

pub async fn guard(admin: &Connection, random: &mut Rng) -> Result<(), Failure> {
    let (shared, id) = (&admin.shared, admin.shared.next_id());
    let role = format!("history_guest_{}_{id}", shared.run_name);
    let password = format!("{:x}", fastrand::u128(..));
    let (grant, revoke) = match random.u32(..4) {
        0 => (format!("GRANT {GUESTS} TO {role}"), format!("REVOKE {GUESTS} FROM {role}")),
        1 => (format!("GRANT {GUESTS} TO {role}"), format!("DROP ROLE IF EXISTS {role}")),
        _ => (
            format!("GRANT SELECT, INSERT ON {GUARDED}, {WATCHED} TO {role}"),
            format!("REVOKE ALL ON {GUARDED}, {WATCHED} FROM {role}"),
        ),
    };
    admin.statement(&format!("CREATE ROLE {role} LOGIN PASSWORD '{password}'")).await?;
    admin.perform(&grant, |result| Action::Grant(id, result)).await?;

    let mut nodes = shared.nodes();
    random.shuffle(&mut nodes);
    nodes.truncate(MOST_WATCHED_NODES);
    let logins = nodes.iter().map(|&node| log_in(shared, node, id, (&role, &password)));
    let guests: Vec<_> = join_all(logins).await.into_iter().flatten().collect();
    try_right(&guests, id, random).await;
    let straggler = log_in(shared, nodes[0], id, (&role, &password)).await;
    let begun = OptionFuture::from(straggler.as_ref().map(|it| begin(it, id))).await;
    // A fault that begins now meets connections that have just been allowed.
    sleep(Duration::from_millis(random.u64(..2000))).await;
    while shared.is_running() {
        let node = nodes[random.usize(..nodes.len())];
        if let Ok(admin) = Connection::open(shared, node, TIMEOUT).await
            && admin.perform(&revoke, |result| Action::Revoke(id, result)).await.is_ok()
        {
            try_right(&guests, id, random).await;
            match (&straggler, begun) {
                (Some(guest), Some(Ok(Some(feed)))) => outstay(&admin, guest, id, feed).await?,
                (Some(guest), Some(Ok(None))) => {
                    _ = guest.perform("COMMIT", |result| Action::Use(id, result)).await;
                }
                _ => {}
            }
            return admin.statement(&format!("DROP ROLE IF EXISTS {role}")).await;
        }
        sleep(RETRY_PAUSE).await;
    }
    Ok(())
}

async fn log_in(
    shared: &Arc<Shared>,
    node: usize,
    id: u64,
    (role, password): (&str, &str),
) -> Option<Connection> {
    let start_us = shared.recorder.now_us();
    let server = shared.server(node).ok()?.with_login(role, password);
    let record = |why: &Failure| {
        shared.recorder.push(start_us, 0, node, Action::Use(id, Err(why.clone())));
    };
    Connection::to(shared, server, node, TIMEOUT).await.inspect_err(record).ok()
}

/// A write to a stream asks the meta group nothing, so it is the likelier to miss a REVOKE.
async fn try_right(guests: &[Connection], id: u64, random: &mut Rng) {
    let sql = match random.u32(..3) {
        0 => format!("SELECT count(*) FROM {GUARDED}"),
        _ => format!("INSERT INTO {GUARDED} VALUES ({id})"),
    };
    join_all(guests.iter().map(|it| it.perform(&sql, |result| Action::Use(id, result)))).await;
}

/// Subscribes, or else writes in a transaction that stays open.
async fn begin(guest: &Connection, id: u64) -> Result<Option<CopyOutStream>, Failure> {
    if id.is_multiple_of(2) {
        let sql = format!("COPY (SUBSCRIBE {WATCHED}) TO STDOUT (FORMAT csv)");
        return within(TIMEOUT, guest.client.copy_out(&sql)).await.map(Some);
    }
    guest.send(&format!("BEGIN; INSERT INTO {GUARDED} VALUES ({id})")).await.map(|_| None)
}

/// Records a use if the subscription is sent an epoch that committed after the right was gone.
async fn outstay(
    admin: &Connection,
    guest: &Connection,
    id: u64,
    feed: CopyOutStream,
) -> Result<(), Failure> {
    let (last, start_us) = (admin.read(When::Latest, Vec::new()).await?, guest.now_us());
    let is_late =
        |line: &str| line.split_once(',').and_then(|(epoch, _)| epoch.parse().ok()) > Some(last);
    let late = feed.try_any(|bytes| ready(String::from_utf8_lossy(&bytes).lines().any(is_late)));
    let result = within(TIMEOUT, late).await.and_then(|is_late| {
        is_late.then_some(()).ok_or(Failure::Malformed("a subscription ended with no error".into()))
    });
    guest.record(start_us, Action::Use(id, result));
    Ok(())
}
