//! The columns of a load by an earlier release, which recorded at most how many there were.
//!
//! Reading a file under each set that its table may have had would take too long. So its rows are
//! put into each of them as they are checked, and it is read only under those that give a sampled row.

use foldhash::HashSet;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::fingerprint::{sampled_hashes, without_last_nulls};
use super::ledger::Record;
use super::shape::Shape;
use super::source::cells;
use super::table::Table;

#[derive(Default)]
pub struct Guesses {
    /// Each with the places of its cells among the table's columns.
    open: Vec<(Shape, Vec<Option<usize>>)>,
    sought: HashSet<u64>,
    /// Those that have given a sampled row.
    pub shown: Vec<Shape>,
}

impl Guesses {
    pub fn new(table: &Table, earlier: &[Record]) -> Self {
        let loads = earlier.iter().filter(|it| !table.is_keyed && !Shape::is_recorded_by(it));
        let unlike = loads.clone().unique_by(|it| Shape::width_of(it));
        let shapes = unlike.flat_map(|it| Shape::unlikely_for(it, table)).unique();
        let open = shapes.map(|it| (it.clone(), it.places_in(table))).collect();
        Self { open, sought: loads.flat_map(sampled_hashes).collect(), shown: Vec::new() }
    }

    /// Takes a line of COPY's text, and the same with one spelling for each value.
    pub fn add(&mut self, line: &[u8], values: &[u8]) {
        if self.open.is_empty() {
            return;
        }
        let mut row = Vec::with_capacity(line.len());
        for line in [line, values] {
            let cells = cells(line).collect_vec();
            let shown = self.open.extract_if(.., |(_, places)| {
                row.clear();
                for place in places {
                    row.extend_from_slice(place.map_or(br"\N", |at| cells[at]));
                    row.push(b'\t');
                }
                row.pop();
                self.sought.contains(&xxh3_64(without_last_nulls(&row)))
            });
            self.shown.extend(shown.map(|it| it.0));
        }
    }
}
