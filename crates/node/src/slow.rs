//! `system.slow_writes` and `system.slow_epochs`: a row for each step of each.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array};
use tidemark_base::Result;
use tidemark_cluster::{Slow, Step, Subject};

use crate::system::{numbers, texts};
use crate::{Node, SystemTable};

type Row<'a> = (&'a Slow, &'a Step);

fn optional(rows: &[Row], value: impl Fn(&Row) -> Option<u64>) -> ArrayRef {
    Arc::new(rows.iter().map(|row| value(row).map(|it| it as i64)).collect::<Int64Array>())
}

fn millis(rows: &[Row], value: impl Fn(&Row) -> Duration) -> ArrayRef {
    let values = rows.iter().map(|row| value(row).as_micros() as f64 / 1e3);
    Arc::new(Float64Array::from_iter_values(values))
}

impl Node {
    pub(crate) async fn slow_steps(&self, table: SystemTable) -> Result<Vec<ArrayRef>> {
        let of_epochs = table == SystemTable::SlowEpochs;
        let all = self.cluster()?.list_slow(self.live_nodes(), of_epochs).await;
        let rows: Vec<Row> =
            all.iter().flat_map(|slow| slow.steps.iter().map(move |step| (slow, step))).collect();
        let keys = |(slow, _): &Row| match slow.subject {
            Subject::Write(region, position) => [Some(region.0.into()), position.map(|it| it.0)],
            Subject::Epoch(epoch) => [epoch.map(|it| it.0), None],
        };
        let key_columns = if of_epochs { 0..1 } else { 0..2 };
        let keys = key_columns.map(|column| optional(&rows, |row| keys(row)[column]));
        Ok(Vec::from_iter(keys.chain([
            numbers(&rows, |(slow, _)| slow.node.0.into()),
            numbers(&rows, |(slow, _)| slow.started_at.0 as u64),
            millis(&rows, |(slow, _)| slow.took),
            texts(&rows, |(slow, _)| slow.error.map(|code| code.as_str().into())),
            texts(&rows, |(_, step)| Some(step.name.to_string())),
            optional(&rows, |(_, step)| step.node.map(|node| node.0.into())),
            millis(&rows, |(_, step)| step.took),
        ])))
    }
}
