//! The model of the meters' views and queries. Each share models its own producers' meters, and the
//! first share adds the models up and compares.
//!
//! A view with rows for each meter is too large to read. So a sample of its meters is compared row
//! by row, and the cluster works out a checksum of all its rows. Every other view is compared whole.

mod by_meter;
mod columns;
mod input;
mod model;
mod queries;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;

use self::by_meter::ByMeter;
use self::input::Input;
use self::model::Model;
use self::queries::Gathered;
use super::READ_LIMIT;
use super::dashboards::judge;
use super::expected::{Expected, ROUNDED_ONCE, compare};
use super::written::Written;
use crate::client::{Client, Select};
use crate::load::{Load, Sample};
use crate::team::Team;
use crate::value::Row;
use crate::workload::meters::{Meters, Topic};
use crate::workload::{Purpose, Question, random};

const SAMPLED_METERS: usize = 300;
/// A checksum reads all of a view, which may also be catching up after an overload.
const PATIENCE: Duration = Duration::from_secs(1800);

/// Tells the first share the model of all shares' readings, with those of the `kept` meters.
async fn model_of(
    team: &Team,
    meters: &Arc<Meters>,
    written: Written,
    kept: BTreeSet<i32>,
) -> anyhow::Result<Option<Model>> {
    let input = Input::new(meters.clone(), written);
    let own = spawn_blocking(move || Model::of(&input, &kept)).await?;
    Ok(team.gather(own).await?.into_iter().reduce(Model::merge))
}

/// Returns how many views, and how many rows, were compared.
pub async fn whole(
    load: &Load,
    meters: &Arc<Meters>,
    written: Written,
) -> anyhow::Result<(usize, usize)> {
    let bench = &load.bench;
    let rng = &mut random(bench.settings.seed, Purpose::Sample, &[]);
    let mut kept: BTreeSet<_> = (0..SAMPLED_METERS).map(|_| meters.any_meter(rng)).collect();
    kept.insert(meters.waves.least_busy());
    let Some(model) = model_of(&bench.team, meters, written, kept.clone()).await? else {
        return Ok((0, 0));
    };
    let (mut client, mut sizes) = (bench.nodes.client(0, READ_LIMIT), Vec::new());
    for name in &load.views {
        match one(load, &mut client, &model, &kept, name).await {
            Ok(rows) => sizes.push(rows),
            Err(error) => bench.note_problem(format!("{name} could not be checked: {error}")),
        }
    }
    Ok((sizes.len(), sizes.iter().sum()))
}

/// Nothing is written any more, and no view depends on the time, so any epoch will do.
async fn one(
    load: &Load,
    client: &mut Client,
    model: &Model,
    kept: &BTreeSet<i32>,
    name: &str,
) -> anyhow::Result<usize> {
    let mut select = async |sql: &str| client.insist(&Select(sql, &[]), PATIENCE).await;
    let differs = |what: &str, expected, rows: Vec<Row>| {
        if let Err(difference) = compare(expected, rows, ROUNDED_ONCE) {
            load.bench.note_wrong(format!("{what}{name} {difference}"));
        }
    };
    let mut sql = format!("SELECT * FROM {name}");
    let mut size = None;
    if let Some(view) = ByMeter::named(name) {
        let checksum = model.checksum(view);
        let found = select(&columns::checksum_sql(name, view.columns())).await?;
        differs("the count and checksum of ", vec![checksum.row()], found.rows);
        size = Some(checksum.rows as usize);
        let ids: Vec<_> = kept.iter().map(i32::to_string).collect();
        sql += &format!(" WHERE meter IN ({})", ids.join(", "));
    }
    let rows = select(&sql).await?.rows;
    let size = size.unwrap_or(rows.len());
    differs("", model.view(name, &rows), rows);
    Ok(size)
}

pub async fn dashboards(
    load: &Load,
    meters: &Arc<Meters>,
    written: Written,
    samples: Vec<Sample>,
) -> anyhow::Result<()> {
    let by_meter = samples.iter().filter(|sample| ByMeter::named(&sample.view).is_some());
    let kept = by_meter.filter_map(|it| Some(it.narrowed.as_ref()?.1.integer() as i32)).collect();
    if let Some(model) = model_of(&load.bench.team, meters, written, kept).await? {
        for sample in samples {
            let expected = model.view(&sample.view, &sample.table.rows);
            judge(load, sample, expected);
        }
    }
    Ok(())
}

/// Tells the first share the rows of the answer.
pub async fn answer(
    team: &Team,
    meters: &Arc<Meters>,
    written: Written,
    question: Question,
) -> anyhow::Result<Option<Vec<Expected>>> {
    let input = Input::new(meters.clone(), written);
    let meter = input.meter(question.key);
    let own = spawn_blocking(move || Gathered::of(&input, &question)).await?;
    let all = team.gather(own).await?.into_iter().reduce(Gathered::merge);
    Ok(all.map(|all| all.answer(Topic::of(&question), meter)))
}
