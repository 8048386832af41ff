//! Holds the cluster's answers against the input, with no code from the engine.
//!
//! | what | against |
//! |---|---|
//! | every view, after a FLUSH | the model of all saved writes |
//! | the dashboards' answers at one epoch in mid-run | the model of the writes in that epoch |
//! | every dashboard answer that counts all readings | the rows of the writes in its epoch |
//! | a sample of the analysts' and point reads' answers | the query over the writes in its epoch |
//!
//! A write is in an epoch if the epoch's pins cover its position. A write that was retried after a
//! silence may have been saved earlier than its known position, so the epochs in between are given
//! the benefit of the doubt.
//!
//! Each share knows its own writes and models its own keys. All shares go through these
//! steps together, and the first one ends with the verdict.

mod answers;
mod dashboards;
mod expected;
mod halvard;
mod meters;
mod reads;
#[cfg(test)]
mod testing;
mod written;

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;

pub use self::halvard::Outside;
use self::written::Written;
use crate::load::{Load, Record};
use crate::workload::Workload;

const READ_LIMIT: Duration = Duration::from_secs(120);
/// How long a read is retried, so that the check outlasts a fault.
const PATIENCE: Duration = Duration::from_secs(30);

/// How much was checked.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Checked {
    pub views_checked: usize,
    pub view_rows_checked: usize,
    pub dashboard_answers_checked: usize,
    pub dashboard_totals_checked: usize,
    pub analyst_answers_checked: usize,
}

/// Checks everything, once the clients have ended, a FLUSH has returned and the epochs are fetched.
/// Only the first share's `record` matters.
pub async fn all(load: &Arc<Load>, record: &Record, checked: &mut Checked) -> anyhow::Result<()> {
    let team = &load.bench.team;
    (checked.views_checked, checked.view_rows_checked) =
        match (Written::saved(load).await?, &load.bench.workload) {
            (Some(written), Workload::Halvard(it)) => halvard::whole(load, it, written).await?,
            (Some(written), Workload::Meters(it)) => meters::whole(load, it, written).await?,
            (None, _) => {
                load.bench
                    .note_problem("the views cannot be checked: a write is still in doubt".into());
                (0, 0)
            }
        };
    let closing = team.announce(async { Ok(answers::closing_round(load).await) }).await?;
    load.fetch_epochs(&mut load.bench.nodes.client(0, READ_LIMIT), PATIENCE).await?;
    checked.dashboard_answers_checked = dashboards::sampled(load).await?;
    checked.analyst_answers_checked =
        answers::sample(load, &[&record.points.kept[..], &record.asked, &closing].concat()).await?;
    // One wrong row spoils every later total, which must not crowd out the examples that name it.
    load.bench.pool_findings().await?;
    checked.dashboard_totals_checked = reads::totals(load, record).await?;
    if team.share.count > 1 {
        reads::order(load, record);
    }
    Ok(())
}
