//! Holds the cluster's answers against the input, with no code from the engine.
//!
//! | what | against |
//! |---|---|
//! | every view, whole, after a FLUSH | the model of all saved writes |
//! | the dashboards' answers at one epoch in mid-run | the model of the writes in that epoch |
//! | every dashboard answer that counts all readings | the rows of the writes in its epoch |
//! | a sample of the analysts' answers | the query over the writes in its epoch |
//!
//! A write is in an epoch if the epoch's pins cover its position. A write that was retried after a
//! silence may have been saved earlier than its known position, so the epochs in between are given
//! the benefit of the doubt.

mod expected;
mod families;
mod input;
mod model;
mod outside;
mod queries;
mod singles;
mod tally;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use rayon::prelude::*;
use serde::Serialize;
use tokio::task::{JoinSet, spawn_blocking};
use tokio_postgres::types::Type;

use self::expected::{Expected, ROUNDED_OFTEN, ROUNDED_ONCE, compare, compare_in_order};
use self::input::Input;
use self::model::Model;
pub use self::outside::Outside;
use crate::client::{AtEpoch, Client, Failure, Read, Select};
use crate::clock::{self, Micros};
use crate::load::{Asked, Load, Presence, Sample, ask, question};
use crate::workload::{Purpose, Query, random};

/// How many views are read and compared at once. The largest take a gigabyte each.
const READERS: usize = 6;
const READ_LIMIT: Duration = Duration::from_secs(120);
/// How long a read is retried, so that the check outlasts a fault.
const PATIENCE: Duration = Duration::from_secs(30);
/// How many answers to each of the six queries are checked.
const ANSWERS_PER_QUERY: usize = 2;

/// How much was checked.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Checked {
    pub views_checked: usize,
    pub view_rows_checked: usize,
    pub dashboard_answers_checked: usize,
    pub dashboard_totals_checked: usize,
    pub analyst_answers_checked: usize,
}

fn view(model: &Model, name: &str, now: Micros) -> Vec<Expected> {
    let rows = families::view(model, name).or_else(|| singles::view(model, name, now));
    rows.unwrap_or_else(|| panic!("the model has no view {name}"))
}

/// Checks everything, once the clients have ended, a FLUSH has returned and the epochs are fetched.
pub async fn all(load: &Arc<Load>) -> anyhow::Result<Checked> {
    let mut checked = Checked::default();
    if load.entries().any(|entry| entry.is_in_doubt() && entry.saved.get().is_none()) {
        load.bench.note_problem("the views cannot be checked: a write is still in doubt".into());
    } else {
        (checked.views_checked, checked.view_rows_checked) = whole_views(load).await?;
    }
    let closing = closing_round(load).await;
    load.fetch_epochs(&mut load.bench.nodes.client(0, READ_LIMIT), PATIENCE).await?;
    let load = load.clone();
    let checked = spawn_blocking(move || Checked {
        dashboard_totals_checked: dashboard_totals(&load),
        dashboard_answers_checked: dashboard_answers(&load),
        analyst_answers_checked: analyst_answers(&load, &closing),
        ..checked
    });
    Ok(checked.await?)
}

/// An epoch, with the `now()` of its views.
#[derive(Clone, Copy)]
struct Moment {
    epoch: u64,
    now: Micros,
}

async fn latest_moment(load: &Load) -> Result<Moment, Failure> {
    let mut client = load.bench.nodes.client(0, READ_LIMIT);
    let (_, epoch) = client.insist(&Read("SELECT count(*) FROM districts", &[]), PATIENCE).await?;
    let sql = "SELECT pinned_at FROM system.epochs WHERE epoch = $1";
    let table = client.insist(&Select(sql, &[(&(epoch as i64), Type::INT8)]), PATIENCE).await?;
    let now = table.rows.first().and_then(|row| row.first()).map(|cell| cell.integer());
    let now =
        now.ok_or_else(|| Failure::Malformed(format!("system.epochs lacks epoch {epoch}")))?;
    Ok(Moment { epoch, now })
}

/// Returns how many views, and how many rows, were compared.
async fn whole_views(load: &Arc<Load>) -> anyhow::Result<(usize, usize)> {
    // The model comes first, because an epoch can be read only for a while.
    let owned = load.clone();
    let model = spawn_blocking(move || {
        let saved = owned.entries().filter(|entry| entry.saved.get().is_some());
        Arc::new(Input::new(&owned.bench.workload, saved).model())
    });
    let model = model.await?;
    let moment = latest_moment(load).await.context("finding the epoch to check")?;
    let next = Arc::new(AtomicUsize::new(0));
    let mut readers = JoinSet::new();
    for number in 0..READERS {
        let (load, model, next) = (load.clone(), model.clone(), next.clone());
        readers.spawn(async move {
            let (mut client, mut moment) = (load.bench.nodes.client(number, READ_LIMIT), moment);
            let mut sizes = Vec::new();
            while let Some(name) = load.views.get(next.fetch_add(1, Ordering::Relaxed)) {
                match whole_view(&load, &model, &mut client, &mut moment, name).await {
                    Ok(rows) => sizes.push(rows),
                    Err(error) => {
                        load.bench.note_problem(format!("{name} could not be checked: {error}"))
                    }
                }
            }
            sizes
        });
    }
    let sizes = readers.join_all().await.concat();
    Ok((sizes.len(), sizes.iter().sum()))
}

async fn whole_view(
    load: &Load,
    model: &Arc<Model>,
    client: &mut Client,
    moment: &mut Moment,
    name: &str,
) -> anyhow::Result<usize> {
    let sql = format!("SELECT * FROM {name}");
    let mut read = client.insist(&AtEpoch(moment.epoch, Select(&sql, &[])), PATIENCE).await;
    // Nothing is written any more, so a later epoch differs only in its `now()`.
    if read.as_ref().is_err_and(|failure| failure.has_code("72000")) {
        *moment = latest_moment(load).await?;
        read = client.insist(&AtEpoch(moment.epoch, Select(&sql, &[])), PATIENCE).await;
    }
    let (rows, model, owned, Moment { epoch, now }) =
        (read?.rows, model.clone(), name.to_owned(), *moment);
    let size = rows.len();
    if let Err(difference) =
        spawn_blocking(move || compare(view(&model, &owned, now), rows, ROUNDED_ONCE)).await?
    {
        load.bench.note_wrong(format!("{name} at epoch {epoch} {difference}"));
    }
    Ok(size)
}

/// Asks each query once more, untimed, so that even a short run checks all six.
async fn closing_round(load: &Load) -> Vec<Asked> {
    let bench = &load.bench;
    let mut client = bench.nodes.client(0, READ_LIMIT);
    let mut rng = random(bench.settings.seed, Purpose::Analyst, &[]);
    let mut round = Vec::new();
    for query in Query::ALL {
        let question = question(&mut rng, query, load.end);
        let deadline = clock::now() + PATIENCE.as_micros() as Micros;
        let mut asked = ask(bench, &mut client, question).await;
        while asked.answer.as_ref().is_err_and(Failure::is_transient) && clock::now() < deadline {
            tokio::time::sleep(Duration::from_secs(1)).await;
            asked = ask(bench, &mut client, question).await;
        }
        if let Err(failure) = &asked.answer {
            bench.note_problem(format!("the query {query:?} fails on an idle cluster: {failure}"));
        }
        round.push(asked);
    }
    round
}

fn analyst_answers(load: &Load, closing: &[Asked]) -> usize {
    let timed = load.asked.lock();
    let check = |asked: &Asked| {
        let (table, epoch) = asked.answer.as_ref().ok()?;
        let expected = Input::at(load, *epoch, asked.finished)?.answer(&asked.question)?;
        if let Err(difference) = compare_in_order(&expected, &table.rows, ROUNDED_OFTEN) {
            load.bench.note_wrong(format!("{:?} at epoch {epoch} {difference}", asked.question));
        }
        Some(())
    };
    let of_query = |query: Query| {
        let candidates =
            closing.iter().chain(timed.iter().rev()).filter(|a| a.question.query == query);
        candidates.filter_map(check).take(ANSWERS_PER_QUERY).count()
    };
    Query::ALL.into_iter().map(of_query).sum()
}

/// Checks the kept answers of the epoch that most of them read.
fn dashboard_answers(load: &Load) -> usize {
    let mut by_epoch = BTreeMap::<_, Vec<(&str, Sample)>>::new();
    for dashboard in &load.dashboards {
        for sample in dashboard.samples.lock().drain(..) {
            by_epoch.entry(sample.epoch).or_default().push((&dashboard.view, sample));
        }
    }
    let mut by_epoch: Vec<_> = by_epoch.into_iter().collect();
    by_epoch.sort_by_key(|(_, samples)| samples.len());
    let certain = by_epoch.into_iter().rev().find_map(|(epoch, samples)| {
        let now = load.epochs.lock().records.get(&epoch)?.pinned_at;
        let seen_at = samples.iter().map(|(_, sample)| sample.seen_at).min()?;
        Some((Input::at(load, epoch, seen_at)?.model(), now, samples))
    });
    let Some((model, now, samples)) = certain else { return 0 };
    let checked = samples.len();
    samples.into_par_iter().with_min_len(checked / READERS).for_each(|(name, sample)| {
        let Sample { epoch, table, narrowed, .. } = sample;
        let mut expected = view(&model, name, now);
        if let Some((column, value)) = narrowed {
            expected.retain(|row| row.cells.get(column).is_some_and(|cell| cell.value == value));
        }
        if let Err(difference) = compare(expected, table.rows, ROUNDED_ONCE) {
            load.bench.note_wrong(format!("a dashboard of {name} at epoch {epoch} {difference}"));
        }
    });
    checked
}

/// Ties each epoch that dashboards were told to the rows that they were shown. Freshness rests on it.
fn dashboard_totals(load: &Load) -> usize {
    let epochs = load.epochs.lock();
    let mut new_rows = BTreeMap::<u64, u64>::new();
    let mut doubtful = Vec::new();
    for entry in load.entries() {
        if let Some(epoch) = epochs.first_with(entry) {
            *new_rows.entry(epoch).or_default() += entry.rows();
        }
        if entry.is_in_doubt() {
            doubtful.push(entry);
        }
    }
    // From the first correction on, the number of rows no longer follows from the writes' sizes.
    let corrections = load.entries().filter(|entry| entry.is_correction());
    let corrected_from =
        corrections.filter(|e| e.saved.get().is_some() || e.is_in_doubt()).map(|e| e.due).min();
    let mut checked = 0;
    for dashboard in &load.dashboards {
        for glance in dashboard.glances.lock().iter() {
            let (Some(epoch), Some(shown)) = (glance.epoch, glance.readings) else { continue };
            if corrected_from.is_some_and(|from| glance.finished >= from) {
                continue;
            }
            let least: u64 = new_rows.range(..=epoch).map(|(_, rows)| rows).sum();
            let unknown = doubtful
                .iter()
                .filter(|e| epochs.presence(e, epoch, glance.finished) == Presence::Unknown);
            let most = least + unknown.map(|entry| entry.rows()).sum::<u64>();
            checked += 1;
            if !(least..=most).contains(&shown) {
                let view = &dashboard.view;
                load.bench.note_wrong(format!(
                    "{view} counts {shown} readings at epoch {epoch}, not {least} to {most}"
                ));
            }
        }
    }
    checked
}
