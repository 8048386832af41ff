//! Reading a relation's sealed rows as columns, and only from the periods that it asks for.

use arrow::array::RecordBatch;
use datafusion::logical_expr::Expr;
use tidemark_base::Result;
use tidemark_sealed::{ALL_TIME, Columns, Form, Strings, Tile, Times, hot};
use tidemark_state::{Search, StateRead, Visit};

use super::Read;
use crate::operators::arrangement::Chunk;
use crate::operators::sealing::{Columnar, forms};
use crate::operators::stored::Stored;
use crate::row::conditions::Limits;
use crate::runtime::deferral::Source;
use crate::{ByteRows, Errors};

/// What a read needs to take tiles whole.
#[derive(Debug)]
pub(super) struct Tiles {
    columnar: Columnar,
    /// No wanted row has another time.
    times: Times,
}

impl Tiles {
    /// `None` unless the relation may be sealed, and each of its entries gives rows by itself.
    pub fn new(stored: &Stored, conditions: &[&Expr]) -> Option<Self> {
        let columnar = Columnar::of(&stored.store)
            .filter(|_| stored.index.is_none() && stored.pairs.is_none())?;
        let own = stored.mapper.follow(&[columnar.time_column()]);
        let limits = own.map(|own| Limits::of(stored.schema.field(own[0]), conditions));
        Some(Self { times: limits.map_or(ALL_TIME, |it| columnar.times_within(&it)), columnar })
    }
}

impl Read {
    /// As [`Self::rows`], in no order. Returns false, having done nothing, if the rows are not sealed.
    pub(super) fn sealed_rows(
        &self,
        state: &dyn StateRead,
        emit: &mut dyn FnMut(RecordBatch) -> bool,
    ) -> Result<bool> {
        let (Some(tiles), [range], Some(_)) = (&self.tiles, &self.ranges[..], &self.sketches)
        else {
            return Ok(false);
        };
        let Some(columns) = Columns::of(state, self.stored.state, forms)? else { return Ok(false) };
        let owed = self.deferred.as_ref().map(|(deferred, partitions)| {
            deferred.edits(
                Source { state, partitions: *partitions, memory: &self.memory },
                &self.ranges,
            )
        });
        let (edits, _reserved) = owed.transpose()?.unzip();
        let (edits, form, mut goes_on) = (edits.unwrap_or_default(), columns.form(), true);
        let guide = self.guide();
        let search = Search { guide: guide.as_deref(), ..Search::default() };
        let stored = |visit: &mut Visit| match columns.has_hot(&tiles.times) {
            true => state.search(hot(self.stored.state), &self.ranges, search, visit),
            false => Ok(()),
        };
        self.rows_of(state, |visit| edits.scan_over(stored, &self.ranges, visit), &mut |batch| {
            goes_on = emit(batch);
            goes_on
        })?;
        if goes_on {
            let columnar = Some(&tiles.columnar).filter(|it| it.form.to_bytes() == form.to_bytes());
            let reads = self.stored.mapper.reads_for(&self.projection);
            columns.scan((range, &tiles.times), edits.keys().iter(), &mut |tile, kept| {
                let whole = columnar.map(|it| it.decode((&self.stored.store, tile), &reads));
                let Some(mut rows) = whole.transpose()?.flatten() else {
                    return self.emit(entries_of(tile, form, kept)?, emit);
                };
                if let Some(kept) = kept {
                    rows = rows.take(kept);
                }
                let mut errors = Errors::new();
                let rows = self.stored.mapper.map_rows(&rows, &self.projection, &mut errors, None);
                let widest_bytes = rows.size_bytes() / rows.len().max(1);
                self.emit_rows((rows, errors), widest_bytes, emit)
            })?;
        }
        Ok(true)
    }
}

fn entries_of(tile: &mut Tile, form: &dyn Form, kept: Option<&[u32]>) -> Result<Chunk> {
    let (mut values, mut key, mut keys) = (Strings::default(), Vec::new(), ByteRows::default());
    tile.decode_keys()?;
    tile.values(form, 0..tile.rows(), &mut values)?;
    let rows = kept.map_or_else(|| Vec::from_iter(0..tile.rows() as u32), <[u32]>::to_vec);
    rows.iter().for_each(|&row| keys.push(tile.key(form, row as usize, &mut key)));
    let mut chunk = Chunk::default();
    (chunk.keys, chunk.values) = (keys, rows.iter().map(|&row| values.get(row as usize)).collect());
    Ok(chunk)
}
