//! A file's fingerprints: under its table's columns, and under those that earlier loads had.

use std::cmp::Reverse;
use std::collections::HashMap;

use super::fingerprint::Fingerprint;
use super::ledger::Record;
use super::shape::Shape;
use super::table::Table;

pub struct Prints<'a> {
    pub table: &'a Table,
    pub own: Fingerprint,
    pub former: HashMap<Shape, Fingerprint>,
}

impl Prints<'_> {
    /// The shapes under which the file must still be read, to be compared with a load.
    pub fn lacking_for(&self, load: &Record) -> anyhow::Result<Vec<Shape>> {
        let mut shapes = Shape::of_load(load, self.table)?;
        shapes.retain(|it| {
            !it.reads_as(self.table, &self.own.has_values(self.own.rows))
                && !self.former.contains_key(it)
        });
        Ok(shapes)
    }

    /// `None` if the load is compared with the file's own fingerprint. Of the shapes that it may
    /// have had, the one that shows its rows best is right.
    pub fn shape_of(&self, load: &Record) -> Option<Shape> {
        if self.former.is_empty() {
            return None;
        }
        let shapes = Shape::of_load(load, self.table).ok()?;
        let print_of = |shape: &Shape| self.former.get(shape).unwrap_or(&self.own);
        let shows_rows = |shape: &&Shape| {
            let print = print_of(shape);
            print.begins_with(load) || print.shares_rows_with(load)
        };
        let fit = |shape: &&Shape| {
            let print = print_of(shape);
            Reverse((print.begins_with(load) && !print.rereads(load), print.values_shared(load)))
        };
        let others = shapes.iter().filter(|_| shapes.len() > 1);
        let shape = others.filter(shows_rows).min_by_key(fit).or(shapes.first())?;
        self.former.contains_key(shape).then(|| shape.clone())
    }

    /// The one to compare with a load.
    pub fn like(&self, load: &Record) -> &Fingerprint {
        self.shape_of(load).map_or(&self.own, |shape| &self.former[&shape])
    }

    pub fn like_mut(&mut self, load: &Record) -> &mut Fingerprint {
        self.shape_of(load).and_then(|shape| self.former.get_mut(&shape)).unwrap_or(&mut self.own)
    }

    /// How many of the file's first rows one of these loads has saved.
    pub fn saved_rows(&self, loads: &[Record]) -> i64 {
        let own = loads.iter().filter(|it| self.like(it).begins_with(it));
        own.map(|it| it.rows_saved).max().unwrap_or(0)
    }

    /// Whether a load began too late to be compared, and the file must be read again for it.
    pub fn has_missed(&self, load: &Record) -> bool {
        !self.lacking_for(load).is_ok_and(|it| it.is_empty()) || self.like(load).has_missed(load)
    }

    /// Whether the file begins with a load's rows, but would give the table other values for them.
    /// One that `finishes` its last line is known to spell the others as it did.
    pub fn rereads(&self, load: &Record, finishes: bool) -> bool {
        self.like(load).rereads(load)
            || self.shape_of(load).is_some_and(|shape| {
                shape.lacks_values(self.table, &self.own.has_values(load.rows_in_file))
                    || shape.is_narrower_than(self.table)
                        && !finishes
                        && !self.like(load).is_spelled_as(load)
            })
    }
}
