//! Where the time went: what made dashboards stale, the phases of epochs, and the nodes' CPU and
//! waits. The tables are printed as Markdown.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::freshness::{self, Cause};
use crate::load::{Growth, Phase, Record, Timing};

const SHOWN_OPERATORS: usize = 10;

#[derive(Clone, Serialize)]
#[serde(untagged)]
enum Cell {
    Text(String),
    Number(f64),
}

#[derive(Serialize)]
struct Table {
    columns: &'static [&'static str],
    rows: Vec<Vec<Cell>>,
}

#[derive(Serialize)]
pub struct Breakdown {
    freshness: Table,
    phases: Table,
    cpu: Table,
    waits: Table,
    operators: Table,
}

impl Breakdown {
    pub fn new(record: &Record, timing: &Timing) -> Self {
        let rows = record.rows_saved.max(1) as f64;
        Self {
            freshness: staleness(freshness::causes(&record.oldest, &record.watched)),
            phases: phases(&timing.phases),
            cpu: cpu(&timing.cpu, timing.seconds, rows),
            waits: waits(&timing.waits, timing.seconds),
            operators: operators(&timing.operators, rows),
        }
    }
}

fn row(name: &str, numbers: impl IntoIterator<Item = f64>, last: Option<String>) -> Vec<Cell> {
    let numbers = numbers.into_iter().map(Cell::Number);
    [Cell::Text(name.into())].into_iter().chain(numbers).chain(last.map(Cell::Text)).collect()
}

/// The least value that `percent` of them do not exceed.
fn percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    values.get((values.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0.0)
}

fn staleness(mut causes: Vec<Cause>) -> Table {
    let whole = |cause: &Cause| cause.parts.iter().sum::<i64>();
    causes.sort_unstable_by_key(whole);
    let line = |(name, from, to): (&str, usize, usize)| {
        let some = &causes[causes.len() * from / 100..(causes.len() * to).div_ceil(100)];
        let mean = |of: &dyn Fn(&Cause) -> i64| {
            some.iter().map(of).sum::<i64>() as f64 / some.len() as f64
        };
        let parts = (0..4).map(|at| mean(&|cause| cause.parts[at]));
        let millis = [mean(&whole)].into_iter().chain(parts).map(|micros| micros / 1e3);
        let statements = format!("{:.0}%", 100.0 * mean(&|cause| cause.is_statement.into()));
        (!some.is_empty()).then(|| row(name, millis, Some(statements)))
    };
    Table {
        columns: &[
            "freshness, ms",
            "whole",
            "before sending",
            "saving",
            "epochs",
            "the read",
            "lacked a statement",
        ],
        rows: [("typical", 45, 55), ("slowest 1%", 99, 100)].into_iter().filter_map(line).collect(),
    }
}

fn phases(all: &[Phase]) -> Table {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    all.iter().for_each(|phase| by_name.entry(&phase.name).or_default().push(phase));
    let mut phases = Vec::from_iter(by_name.into_values());
    phases.sort_by_key(|epochs| epochs.iter().map(|it| it.place).max());
    let line = |epochs: Vec<&Phase>| {
        let done = |at: usize, percent| percentile(epochs.iter().map(|it| it.done_ms[at]), percent);
        let mut lasts = BTreeMap::<_, usize>::new();
        epochs.iter().for_each(|it| *lasts.entry(it.last_node).or_default() += 1);
        let (node, times) = lasts.into_iter().max_by_key(|(_, times)| *times).unwrap_or_default();
        let nodes = percentile(epochs.iter().map(|it| it.nodes), 50);
        let last = format!("node {node}, in {}%", 100 * times / epochs.len());
        row(
            &epochs[0].name,
            [nodes, done(0, 50), done(1, 50), done(2, 50), done(2, 99)],
            Some(last),
        )
    };
    Table {
        columns: &[
            "phase, ms in the median epoch",
            "nodes",
            "half",
            "90%",
            "the last",
            "in 1 epoch of 100",
            "most often last",
        ],
        rows: phases.into_iter().map(line).collect(),
    }
}

/// For each kind of work or wait, every node with its counters.
fn by_kind(growth: &Growth) -> BTreeMap<&str, Vec<(&str, &[f64])>> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for ([kind, node, _], counters) in growth {
        kinds.entry(kind.as_str()).or_default().push((node.as_str(), &counters[..]));
    }
    kinds
}

/// A figure of the median node and of the one with the most, and which that is.
fn across(nodes: &[(&str, &[f64])], figure: impl Fn(&[f64]) -> f64) -> (f64, f64, String) {
    let figures = nodes.iter().map(|(node, counters)| (figure(counters), *node));
    let (most, node) = figures.clone().max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default();
    (percentile(figures.map(|(figure, _)| figure), 50), most, format!("node {node}"))
}

fn cpu(growth: &Growth, seconds: f64, rows: f64) -> Table {
    let total_s = |nodes: &[(&str, &[f64])]| nodes.iter().map(|(_, it)| it[0]).sum::<f64>();
    let mut kinds = Vec::from_iter(by_kind(growth));
    kinds.sort_by(|a, b| total_s(&b.1).total_cmp(&total_s(&a.1)));
    let line = |(work, nodes): (&str, Vec<_>)| {
        let (median, most, node) = across(&nodes, |it| it[0] / seconds);
        row(
            work,
            [total_s(&nodes) * 1e6 / rows, total_s(&nodes) / seconds, median, most],
            Some(node),
        )
    };
    Table {
        columns: &["CPU", "µs a row", "cores", "median node", "busiest node", "which"],
        rows: kinds.into_iter().map(line).collect(),
    }
}

fn waits(growth: &Growth, seconds: f64) -> Table {
    let line = |(cause, nodes): (&str, Vec<(&str, &[f64])>)| {
        // Some waits are not counted, and have only their total.
        let (unit, (median, most, node)) = match nodes.iter().any(|(_, it)| it[1] > 0.0) {
            true => ("ms each", across(&nodes, |it| 1e3 * it[0] / it[1].max(1.0))),
            false => ("ms a second", across(&nodes, |it| 1e3 * it[0] / seconds)),
        };
        row(&format!("{cause}, {unit}"), [median, most], Some(node))
    };
    Table {
        columns: &["waits for", "median node", "worst node", "which"],
        rows: by_kind(growth).into_iter().map(line).collect(),
    }
}

fn operators(growth: &Growth, rows: f64) -> Table {
    let mut steps = Vec::from_iter(growth);
    steps.sort_by(|a, b| b.1[0].total_cmp(&a.1[0]));
    let line = |([view, step, users], counters): (&[String; 3], &Vec<f64>)| {
        let shared = if users == "1" { String::new() } else { format!(", for {users} views") };
        let figures = [counters[0] * 1e3, counters[1], counters[2]].map(|total| total / rows);
        row(&format!("{view} {step}{shared}"), figures, None)
    };
    Table {
        columns: &["costliest operators, for a row", "µs", "lookups", "bytes written"],
        rows: steps.into_iter().take(SHOWN_OPERATORS).map(line).collect(),
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = |cell: &Cell| match *cell {
            Cell::Text(ref text) => text.clone(),
            Cell::Number(number) if number >= 10.0 || number.fract() == 0.0 => {
                format!("{number:.0}")
            }
            Cell::Number(number @ 1.0..) => format!("{number:.1}"),
            Cell::Number(number) => format!("{number:.2}"),
        };
        let mut lines = vec![Vec::from_iter(self.columns.iter().map(|name| name.to_string()))];
        lines.extend(self.rows.iter().map(|row| row.iter().map(text).collect()));
        let width = |at: usize| lines.iter().map(|line| line[at].chars().count()).max();
        let widths = Vec::from_iter((0..self.columns.len()).filter_map(width));
        lines.insert(1, widths.iter().map(|width| "-".repeat(*width)).collect());
        for line in lines {
            for (at, (cell, width)) in line.iter().zip(&widths).enumerate() {
                match at {
                    0 => write!(f, "| {cell:width$} |")?,
                    _ => write!(f, " {cell:>width$} |")?,
                }
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tables = [&self.freshness, &self.phases, &self.cpu, &self.waits, &self.operators];
        tables.iter().filter(|it| !it.rows.is_empty()).try_for_each(|table| writeln!(f, "{table}"))
    }
}
