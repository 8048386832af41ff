//! The dashboards' answers at one epoch in mid-run, against the model of the writes in that epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::expected::{Expected, ROUNDED_ONCE, compare};
use super::written::Written;
use super::{halvard, meters};
use crate::clock::Micros;
use crate::load::{Load, Sample};
use crate::workload::Workload;

/// Checks the kept answers of the epoch that most of them read, and counts them.
pub async fn sampled(load: &Arc<Load>) -> anyhow::Result<usize> {
    let team = &load.bench.team;
    let own = load.dashboards.iter().flat_map(|board| std::mem::take(&mut *board.samples.lock()));
    let mut by_epoch = BTreeMap::<_, Vec<Sample>>::new();
    for sample in team.gather(own.collect::<Vec<_>>()).await?.into_iter().flatten() {
        by_epoch.entry(sample.epoch).or_default().push(sample);
    }
    let mut candidates: Vec<_> = by_epoch.into_values().collect();
    candidates.sort_by_key(Vec::len);
    while let Some(samples) = team.announce(async { Ok(candidates.pop()) }).await? {
        let (epoch, count) = (samples[0].epoch, samples.len());
        let seen_at = samples.iter().map(|sample| sample.seen_at).fold(Micros::MAX, Micros::min);
        let pinned_at = async { Ok(load.epochs.lock().records.get(&epoch).map(|r| r.pinned_at)) };
        let Some(now) = team.announce(pinned_at).await? else { continue };
        let Some(written) = Written::at(load, epoch, seen_at).await? else { continue };
        match &load.bench.workload {
            Workload::Halvard(it) => halvard::dashboards(load, it, written, samples, now).await?,
            Workload::Meters(it) => meters::dashboards(load, it, written, samples).await?,
        }
        return Ok(count);
    }
    Ok(0)
}

/// `expected` has at least the rows that the dashboard asked for.
pub fn judge(load: &Load, sample: Sample, mut expected: Vec<Expected>) {
    let Sample { view, epoch, table, narrowed, .. } = sample;
    if let Some((column, value)) = narrowed {
        expected.retain(|row| row.cells.get(column).is_some_and(|cell| cell.value == value));
    }
    if let Err(difference) = compare(expected, table.rows, ROUNDED_ONCE) {
        load.bench.note_wrong(format!("a dashboard of {view} at epoch {epoch} {difference}"));
    }
}
