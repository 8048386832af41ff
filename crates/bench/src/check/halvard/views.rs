//! Views against the model: all of them after the load, and the dashboards' answers at one epoch.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, spawn_blocking};
use tokio_postgres::types::Type;

use super::input::Input;
use super::model::Model;
use super::pooled::{self, Lent, is_by_substation};
use crate::check::dashboards::judge;
use crate::check::expected::{ROUNDED_ONCE, compare};
use crate::check::written::Written;
use crate::check::{PATIENCE, READ_LIMIT};
use crate::client::{AtEpoch, Client, Failure, Read, Select};
use crate::clock::Micros;
use crate::load::{Load, Sample};
use crate::workload::halvard::Halvard;

/// How many views are read and compared at once. The largest take a gigabyte each.
const READERS: usize = 6;

/// An epoch, with the `now()` of its views.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Moment {
    epoch: u64,
    now: Micros,
}

async fn latest_moment(client: &mut Client) -> Result<Moment, Failure> {
    let (_, epoch) = client.insist(&Read("SELECT count(*) FROM districts", &[]), PATIENCE).await?;
    let sql = "SELECT pinned_at FROM system.epochs WHERE epoch = $1";
    let table = client.insist(&Select(sql, &[(&(epoch as i64), Type::INT8)]), PATIENCE).await?;
    let now = table.rows.first().and_then(|row| row.first()).map(|cell| cell.integer());
    let now =
        now.ok_or_else(|| Failure::Malformed(format!("system.epochs lacks epoch {epoch}")))?;
    Ok(Moment { epoch, now })
}

/// This share's model. The first share's also has every other's latest values.
async fn model_of(load: &Load, input: Input) -> anyhow::Result<Arc<Model>> {
    let input = input.of_own_substations(&load.bench).await?;
    let mut model = spawn_blocking(move || input.model()).await?;
    let latest: Vec<_> = model.latest().map(|(id, latest)| (id, latest.clone())).collect();
    model.adopt(load.bench.team.gather(latest).await?.into_iter().flatten());
    Ok(Arc::new(model))
}

/// For each of the views, what the other shares lend, or `None` if this share has no part in
/// checking it.
async fn parts(
    load: &Load,
    model: &Arc<Model>,
    names: Vec<String>,
    now: Micros,
) -> anyhow::Result<Vec<Option<Vec<Lent>>>> {
    let (model, is_first) = (model.clone(), load.bench.team.share.is_first());
    let mut parts: Vec<_> =
        names.iter().map(|name| (is_first || is_by_substation(name)).then(Vec::new)).collect();
    let lend = move |name: String| match is_first || is_by_substation(&name) {
        true => None,
        false => Some(pooled::lend(&model, &name, now)),
    };
    let lent: Vec<_> = spawn_blocking(move || names.into_par_iter().map(lend).collect()).await?;
    for share in load.bench.team.gather(lent).await? {
        for (part, lent) in parts.iter_mut().zip(share) {
            part.get_or_insert_default().extend(lent);
        }
    }
    Ok(parts)
}

/// Returns how many views, and how many rows, were compared.
pub async fn whole(
    load: &Arc<Load>,
    halvard: &Halvard,
    written: Written,
) -> anyhow::Result<(usize, usize)> {
    let (bench, team) = (&load.bench, &load.bench.team);
    // The model comes first, because an epoch can be read only for a while.
    let model = model_of(load, Input::new(halvard, written)).await?;
    let latest = async { Ok(latest_moment(&mut bench.nodes.client(0, READ_LIMIT)).await?) };
    let moment = team.announce(latest).await.context("finding the epoch to check")?;
    let mut names = load.views.clone();
    names.sort_by_key(|name| (!is_sliding(name), is_by_substation(name)));
    let parts = parts(load, &model, names.clone(), moment.now).await?;
    let queue = names.iter().zip(parts).filter_map(|(name, lent)| Some((name.clone(), lent?)));
    let queue = Arc::new(Mutex::new(queue.collect::<VecDeque<_>>()));
    let mut readers = JoinSet::new();
    for number in 0..READERS {
        let (load, model, queue) = (load.clone(), model.clone(), queue.clone());
        readers.spawn(async move {
            let (mut client, mut moment) = (load.bench.nodes.client(number, READ_LIMIT), moment);
            let mut sizes = Vec::new();
            while let Some((name, lent)) = { queue.lock().pop_front() } {
                let rows = one(&load, &model, &mut client, &mut moment, &name, lent).await;
                let note = |e| load.bench.note_problem(format!("{name} could not be checked: {e}"));
                let rows = rows.map_err(note).ok();
                sizes.push((name, rows));
            }
            sizes
        });
    }
    let sizes = team.gather(readers.join_all().await.concat()).await?.concat();
    let is_whole = |name: &&String| sizes.iter().all(|(of, rows)| of != *name || rows.is_some());
    Ok((names.iter().filter(is_whole).count(), sizes.iter().filter_map(|(_, rows)| *rows).sum()))
}

/// Whether the sums under a view depend on `now()`. Lent ones then suit only one epoch.
fn is_sliding(name: &str) -> bool {
    name.starts_with("recent_")
}

async fn one(
    load: &Load,
    model: &Arc<Model>,
    client: &mut Client,
    moment: &mut Moment,
    name: &str,
    lent: Vec<Lent>,
) -> anyhow::Result<usize> {
    let mut sql = format!("SELECT * FROM {name}");
    if load.bench.team.share.count > 1 && is_by_substation(name) {
        sql += &format!(" WHERE {}", load.bench.own_substations_sql());
    }
    let mut read = client.insist(&AtEpoch(moment.epoch, Select(&sql, &[])), PATIENCE).await;
    // Nothing is written any more, so a later epoch differs only in its `now()`.
    if read.as_ref().is_err_and(|failure| failure.has_code("72000")) {
        ensure!(lent.is_empty() || !is_sliding(name), "its epoch was gone before it was read");
        client.disconnect();
        *moment = latest_moment(client).await?;
        read = client.insist(&AtEpoch(moment.epoch, Select(&sql, &[])), PATIENCE).await;
    }
    let (rows, model, owned, Moment { epoch, now }) =
        (read?.rows, model.clone(), name.to_owned(), *moment);
    let size = rows.len();
    let compare = move || compare(pooled::view(&model, &owned, now, lent), rows, ROUNDED_ONCE);
    if let Err(difference) = spawn_blocking(compare).await? {
        load.bench.note_wrong(format!("{name} at epoch {epoch} {difference}"));
    }
    Ok(size)
}

/// Checks the dashboards' answers of one epoch, whose `now()` is `now`.
pub async fn dashboards(
    load: &Arc<Load>,
    halvard: &Halvard,
    written: Written,
    samples: Vec<Sample>,
    now: Micros,
) -> anyhow::Result<()> {
    let model = model_of(load, Input::new(halvard, written)).await?;
    let names = samples.iter().map(|sample| sample.view.clone()).collect();
    let (parts, count) = (parts(load, &model, names, now).await?, samples.len());
    let load = load.clone();
    let answer = move |(mut sample, lent): (Sample, Option<Vec<Lent>>)| {
        let Some(lent) = lent else { return };
        let Sample { view, table, .. } = &mut sample;
        let column = table.columns.iter().position(|name| name == "substation_id");
        if let Some(column) = column.filter(|_| is_by_substation(view)) {
            table.rows.retain(|row| load.bench.owns_substation(row[column].integer()));
        }
        let expected = pooled::view(&model, view, now, lent);
        judge(&load, sample, expected);
    };
    let work = samples.into_par_iter().zip(parts).with_min_len(count / READERS);
    Ok(spawn_blocking(move || work.for_each(answer)).await?)
}
