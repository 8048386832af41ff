//! A subscriber's copy of a view. Each epoch that it closes is recorded as a read of that view.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::TryStreamExt;

use crate::connection::{Connection, within};
use crate::readings::minute_of;
use crate::record::{Action, Failure, Reading, Shape, Slice, When};
use crate::samples::SPAN;
use crate::schema::{NULL, Row};
use crate::shapes::Source;

pub struct Mirror {
    source: Source,
    /// The epoch that it asks for first.
    first: When,
    /// The last epoch that was closed, after which a new connection resumes.
    closed: Option<i64>,
    /// How many copies of each row that epoch has.
    rows: BTreeMap<Row, i64>,
    /// The epoch, diff and row of each line since.
    open: Vec<(i64, i64, Row)>,
}

impl Mirror {
    pub fn new(source: Source) -> Self {
        Self { source, first: When::Latest, closed: None, rows: BTreeMap::new(), open: Vec::new() }
    }

    /// For a connection whose `read_epoch` is set.
    pub fn at(source: Source, epoch: i64) -> Self {
        Self { first: When::Chosen(epoch), ..Self::new(source) }
    }

    fn when(&self) -> When {
        self.closed.map_or(self.first, When::After)
    }

    /// Takes a line of CSV, and returns the epoch that it closes.
    fn accept(&mut self, line: &str) -> Result<Option<i64>, Failure> {
        let field = |text: &str| if text.is_empty() { Some(NULL) } else { text.parse().ok() };
        let (numbers, time) = match self.source.shape {
            Shape::Metered(panel, Slice::Whole) if panel.has_time() => {
                line.rsplit_once(',').unwrap_or_default()
            }
            _ => (line, ""),
        };
        let fields: Option<Vec<i64>> = numbers.trim_end().split(',').map(field).collect();
        let Some(&[epoch, diff, a, b, c]) = fields.as_deref() else {
            return Err(Failure::Malformed(format!("a subscriber got the line {line}")));
        };
        if diff != 0 {
            let b = minute_of(time).map_or(b, |minute| minute * SPAN + b);
            self.open.push((epoch, diff, [a, b, c]));
            return Ok(None);
        }
        let malformed = |what| Err(Failure::Malformed(format!("a subscriber's {epoch} {what}")));
        let changes = std::mem::take(&mut self.open);
        if changes.iter().any(|change| change.0 != epoch) {
            return malformed("has rows of another epoch");
        }
        let distinct: BTreeSet<_> = changes.iter().map(|change| change.2).collect();
        if self.closed.is_some() && distinct.len() < changes.len() {
            return malformed("lists a row twice");
        }
        if !changes.is_sorted_by_key(|change| change.1 > 0) {
            return malformed("has a loss after a gain");
        }
        for (_, diff, row) in changes {
            let copies = self.rows.remove(&row).unwrap_or(0) + diff;
            match copies {
                ..0 => return malformed("takes away a row that is not there"),
                0 => {}
                _ => _ = self.rows.insert(row, copies),
            }
        }
        self.closed = Some(epoch);
        Ok(Some(epoch))
    }

    fn rows(&self) -> Vec<Row> {
        let copies = |(&row, &copies)| std::iter::repeat_n(row, copies as usize);
        self.rows.iter().flat_map(copies).collect()
    }
}

impl Connection {
    /// Subscribes or resumes, for as long as it `stays` after the last closed epoch. The connection
    /// is not to be used again.
    pub async fn follow(
        &self,
        mirror: &mut Mirror,
        stays: impl Fn(Option<i64>) -> bool,
    ) -> Result<(), Failure> {
        let start_us = self.now_us();
        let result = self.feed(mirror, stays).await;
        if let Err(failure) = result.clone() {
            let sources = vec![mirror.source.clone()];
            self.record(start_us, Action::Read(mirror.when(), sources, Err(failure)));
        }
        result
    }

    async fn feed(
        &self,
        mirror: &mut Mirror,
        stays: impl Fn(Option<i64>) -> bool,
    ) -> Result<(), Failure> {
        let mut start_us = self.now_us();
        mirror.open.clear();
        let view = mirror.source.view.as_deref().expect("only views are subscribed to");
        let after = mirror.closed.map(|epoch| format!(" AFTER EPOCH {epoch}")).unwrap_or_default();
        let sql = format!("COPY (SUBSCRIBE {view}{after}) TO STDOUT (FORMAT csv)");
        let mut stream = pin!(within(self.timeout, self.client.copy_out(&sql)).await?);
        let mut text = String::new();
        while stays(mirror.closed) {
            let Some(bytes) = within(self.timeout, stream.try_next()).await? else {
                return Err(Failure::Malformed("a subscription ended with no error".into()));
            };
            text += &String::from_utf8_lossy(&bytes);
            let whole_bytes = text.rfind('\n').map_or(0, |index| index + 1);
            for line in text.drain(..whole_bytes).as_str().lines() {
                let when = mirror.when();
                let Some(epoch) = mirror.accept(line)? else { continue };
                let (source, answer) = mirror.source.resolve(mirror.rows())?;
                let reading = Reading { epoch, answers: vec![answer] };
                self.record(start_us, Action::Read(when, vec![source], Ok(reading)));
                start_us = self.now_us();
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows_after(lines: &str) -> Result<Vec<Row>, Failure> {
        let mut mirror = Mirror::new(Source::view(Shape::ByKey));
        for line in ["1,1,1,1,1", "1,0,,,"].into_iter().chain(lines.split(' ')) {
            mirror.accept(line)?;
        }
        Ok(mirror.rows())
    }

    #[test]
    fn only_a_well_formed_feed_is_taken() {
        let rows = rows_after("2,-1,1,1,1 2,2,1,2, 2,0,,, 3,1,5,5,5").unwrap();
        assert_eq!(rows, [[1, 2, NULL]; 2]);
        for lines in [
            "2,1,2,2,2 3,0,,,",
            "2,1,2,2,2 2,1,2,2,2 2,0,,,",
            "2,1,2,2,2 2,-1,1,1,1 2,0,,,",
            "2,-2,1,1,1 2,0,,,",
            "2,1,2,2",
        ] {
            assert!(rows_after(lines).is_err(), "{lines}");
        }
    }
}
