//! What can be checked of every read: its epoch, and the number of readings that it counts.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::task::spawn_blocking;

use crate::clock::Micros;
use crate::load::{Load, Presence, Record};

/// Ties each epoch that dashboards were told to the rows that they were shown. Freshness rests on
/// it. Returns how many answers were checked.
pub async fn totals(load: &Arc<Load>, record: &Record) -> anyhow::Result<usize> {
    let counting = || {
        let glances = record.watched.iter().flat_map(|w| w.glances.iter().map(|g| (&w.view, g)));
        glances.filter_map(|(view, g)| Some((view, g.epoch?, g.readings?, g.finished)))
    };
    let mut seen_at = BTreeMap::<u64, Micros>::new();
    for (_, epoch, _, finished) in counting() {
        seen_at.entry(epoch).and_modify(|at| *at = finished.min(*at)).or_insert(finished);
    }
    let (team, owned) = (&load.bench.team, load.clone());
    let seen_at = team.announce(async { Ok(seen_at) }).await?;
    let own = spawn_blocking(move || bounds(&owned, &seen_at)).await?;
    // From the first correction that may delete, the number of rows no longer follows from the writes' sizes.
    let corrections = load.entries().filter(|entry| entry.may_delete_readings());
    let sent = corrections.filter(|e| e.saved.get().is_some() || e.is_in_doubt());
    let shares = team.gather((own, sent.map(|entry| entry.due).min())).await?;
    let corrected_from = shares.iter().filter_map(|(_, from)| *from).min().unwrap_or(Micros::MAX);
    let mut checked = 0;
    for (view, epoch, shown, _) in counting().filter(|(.., finished)| *finished < corrected_from) {
        let bounds = shares.iter().filter_map(|(bounds, _)| bounds.get(&epoch));
        let (least, most) = bounds.fold((0, 0), |sum, (least, most)| (sum.0 + least, sum.1 + most));
        checked += 1;
        if !(least..=most).contains(&shown) {
            load.bench.note_wrong(format!(
                "{view} counts {shown} readings at epoch {epoch}, not {least} to {most}"
            ));
        }
    }
    Ok(checked)
}

/// The least and the most of this share's rows that each of the epochs can hold.
fn bounds(load: &Load, seen_at: &BTreeMap<u64, Micros>) -> BTreeMap<u64, (u64, u64)> {
    let epochs = load.epochs.lock();
    let mut new_rows = BTreeMap::<u64, u64>::new();
    let mut unknown = BTreeMap::<u64, u64>::new();
    let mut parts = BTreeMap::<u64, u64>::new();
    for entry in load.entries() {
        let first = epochs.first_with(entry).unwrap_or(u64::MAX);
        *new_rows.entry(first).or_default() += entry.rows();
        for (epoch, seen_at) in seen_at.range(..first).rev() {
            let Presence::Part(rows) = epochs.presence(entry, *epoch, *seen_at) else { break };
            *parts.entry(*epoch).or_default() += u64::from(rows);
        }
        if entry.is_in_doubt() {
            let open = seen_at.range(..first).rev().take_while(|(epoch, seen_at)| {
                epochs.presence(entry, **epoch, **seen_at) == Presence::Unknown
            });
            open.for_each(|(epoch, _)| *unknown.entry(*epoch).or_default() += entry.rows());
        }
    }
    let bounds = |epoch: &u64| {
        let least: u64 =
            new_rows.range(..=epoch).map(|(_, rows)| rows).chain(parts.get(epoch)).sum();
        (*epoch, (least, least + unknown.get(epoch).unwrap_or(&0)))
    };
    seen_at.keys().map(bounds).collect()
}

/// No read may see an older epoch than one that had been seen before it began. Each share holds
/// its own reads to that as they end. This holds them to the other shares', as far as their clocks
/// can tell which came first.
pub fn order(load: &Load, record: &Record) {
    let glances = record.watched.iter().flat_map(|watched| &watched.glances);
    let glances = glances.filter_map(|g| Some((g.finished, g.began, g.epoch?)));
    let answers = record.asked.iter().filter_map(|a| Some((a.finished, a.began, a.epoch()?)));
    let mut reads: Vec<_> = glances.chain(answers).collect();
    reads.sort_unstable();
    let newest = |newest: &mut u64, read: &(_, _, u64)| {
        *newest = read.2.max(*newest);
        Some(*newest)
    };
    let newest: Vec<_> = reads.iter().scan(0, newest).collect();
    for (_, began, epoch) in &reads {
        let before = reads.partition_point(|(end, ..)| end + 2 * record.clock_error < *began);
        if let Some(floor) = newest[..before].last().filter(|floor| epoch < floor) {
            load.bench.note_wrong(format!("a read saw epoch {epoch} after another saw {floor}"));
        }
    }
}
