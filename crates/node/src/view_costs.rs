//! `system.view_operators` and `EXPLAIN ANALYZE MATERIALIZED VIEW`: what each operator has cost,
//! added up over the nodes that answer.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::future::ready;
use std::sync::Arc;

use arrow::array::ArrayRef;
use serde::{Deserialize, Serialize};
use tidemark_base::Result;
use tidemark_base::release::{self, Since};
use tidemark_cluster::requests;
use tidemark_dataflow::{Cost, OperatorCost};

use crate::Node;
use crate::system::{floats, numbers, texts};

#[derive(Serialize, Deserialize)]
struct AskCosts(Since<6>);

requests! {
    AskCosts => Vec<OperatorCost>, 511, Bulk;
}

impl Node {
    pub(crate) fn serve_costs(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, _: AskCosts| ready(Ok(node.operator_costs())));
    }

    async fn all_costs(&self) -> Vec<OperatorCost> {
        let mut all = BTreeMap::<_, OperatorCost>::new();
        for theirs in self.poll_nodes(AskCosts).await.into_iter().flat_map(|(_, costs)| costs) {
            let new = || OperatorCost { cost: Cost::default(), ..theirs.clone() };
            let own = all.entry(theirs.step.clone()).or_insert_with(new);
            own.cost += theirs.cost;
            // A node that has lately had no part in the epochs may not know the newest views.
            if own.views != theirs.views {
                own.views.extend(theirs.views);
                own.views.sort_unstable();
                own.views.dedup();
            }
        }
        all.into_values().collect()
    }

    /// A row for each step and each view that rests on it. A keyed table has one for storing its rows.
    pub(crate) async fn view_operators(&self) -> Result<Vec<ArrayRef>> {
        let (all, catalog, mut rows) = (self.all_costs().await, self.catalog().await?, Vec::new());
        for OperatorCost { step, views, cost } in &all {
            let table = step.ends.filter(|_| step.cohort.is_none());
            let users = table.as_ref().map_or(&views[..], std::slice::from_ref);
            let users = Vec::from_iter(users.iter().filter_map(|id| catalog.get(*id).ok()));
            rows.extend(users.iter().map(|user| (&user.name, step, users.len(), cost)));
        }
        Ok(vec![
            texts(&rows, |(name, ..)| Some(name.to_string())),
            floats(&rows, |(_, step, ..)| step.cohort.map(|it| it.0.into())),
            floats(&rows, |(_, step, ..)| step.vertex.map(|it| it as f64)),
            texts(&rows, |(_, step, ..)| Some(step.name.clone())),
            numbers(&rows, |(_, _, users, _)| *users as u64),
            floats(&rows, |(.., cost)| Some(millis(cost))),
            numbers(&rows, |(.., cost)| cost.rows_in),
            numbers(&rows, |(.., cost)| cost.rows_out),
            numbers(&rows, |(.., cost)| cost.lookups),
            numbers(&rows, |(.., cost)| cost.entries_written),
            numbers(&rows, |(.., cost)| cost.bytes_written),
        ])
    }

    /// The view's plan, with the costs of each operator's steps under its line.
    pub async fn analyze_view(&self, name: &str) -> Result<String> {
        release::require(6, "EXPLAIN ANALYZE MATERIALIZED VIEW")?;
        let (plan, catalog) = (self.explain_view(name).await?, self.catalog().await?);
        let (view, mut costs) = (catalog.find_even_pending(name)?.id, self.all_costs().await);
        costs.retain(|it| it.views.contains(&view));
        costs.sort_by_key(|it| Reverse(it.cost.cpu));
        let mut total = Cost::default();
        costs.iter().for_each(|it| total += it.cost);
        let mut text = String::new();
        for line in plan.lines() {
            _ = writeln!(text, "{line}");
            let words = line.trim_start();
            let vertex = words.strip_prefix('#').and_then(|it| it.split(' ').next()?.parse().ok());
            let is_here = |it: &mut OperatorCost| {
                vertex.is_some() && it.step.vertex == vertex && it.step.cohort == catalog.home(view)
            };
            for OperatorCost { step, cost, .. } in costs.extract_if(.., is_here) {
                let indent = " ".repeat(line.len() - words.len() + 3);
                _ = writeln!(text, "{indent}{}: {}", step.name, describe(&cost, &total));
            }
        }
        let mut rest = Cost::default();
        costs.iter().for_each(|it| rest += it.cost);
        let only_cpu = |cost: Cost| Cost { rows_in: 0, rows_out: 0, ..cost };
        if !costs.is_empty() {
            _ = writeln!(text, "Other steps: {}", describe(&only_cpu(rest), &total));
        }
        _ = write!(text, "In all, with shared operators: {}", describe(&only_cpu(total), &total));
        Ok(text)
    }
}

fn millis(cost: &Cost) -> f64 {
    cost.cpu.as_micros() as f64 / 1e3
}

/// Leaves out the counts that are zero.
fn describe(cost: &Cost, total: &Cost) -> String {
    let percent = 100.0 * millis(cost) / millis(total).max(f64::MIN_POSITIVE);
    let counts = [
        ("rows in", cost.rows_in),
        ("rows out", cost.rows_out),
        ("lookups", cost.lookups),
        ("entries written", cost.entries_written),
        ("bytes written", cost.bytes_written),
    ];
    let counts = counts.iter().filter(|(_, count)| *count > 0);
    let counts = String::from_iter(counts.map(|(noun, count)| format!(", {count} {noun}")));
    format!("{:.1} ms of CPU ({percent:.0}%){counts}", millis(cost))
}
