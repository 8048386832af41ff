//! Writing periods, a slice of keys in each epoch.
//!
//! A pass takes every entry with some times, hot or sealed, and writes it into the tiles of new
//! periods. That one mechanism seals what is new, folds changes into a period, and merges periods.

use std::collections::BTreeMap;

use tidemark_base::Result;
use tidemark_state::{KeyRange, Next, Run, RunBuilder, Search, StateRead};

use crate::directory::{Pass, Period, PeriodId, Sealed};
use crate::weave::{self, Found};
use crate::{Policy, Strings, Tile, ids};

/// Passing over this many hot entries costs as much as taking one.
const SKIPS_PER_ROW: usize = 4;
/// An entry counts as one more for each so many bytes, so that slices and tiles of wide ones are short.
const BYTES_PER_ROW: usize = 128;

/// What a slice does to an arrangement and its companions.
#[derive(Default)]
pub(crate) struct Moves {
    /// The hot entries and the tombstones that go, ascending.
    pub hot: Strings,
    pub tombstones: Strings,
    pub tiles: Option<Run>,
}

/// The entries with some times in a range of keys.
#[derive(Default)]
pub(crate) struct Slice {
    range: KeyRange,
    keys: Strings,
    values: Strings,
    times: Vec<i64>,
    is_hot: Vec<bool>,
    tombstones: Strings,
    /// How many hot entries of other times it has passed.
    pub skipped: usize,
}

impl Slice {
    /// Reads about `quota` entries from a pass's cursor on.
    pub fn read(
        (state, sealed): (&dyn StateRead, &Sealed),
        Pass { times, cursor, takes_hot, .. }: &Pass,
        quota: usize,
    ) -> Result<Self> {
        let mut slice =
            Self { range: KeyRange { start: cursor.clone(), end: None }, ..Self::default() };
        let time_of = |key: &[u8]| sealed.form.time(key).filter(|it| times.contains(it));
        // Ends the range before a key once the quota is used up.
        let go_on = |(range, work): (&mut KeyRange, &mut usize), key: &[u8], more: usize| {
            let is_full = *work >= quota * SKIPS_PER_ROW;
            if is_full {
                range.end = Some(key.to_vec());
            }
            *work += more;
            !is_full
        };
        let (mut tombstones, mut work) = (Strings::default(), 0);
        state.scan(ids::tombstones(sealed.id), &[slice.range.clone()], &mut |_, key, _| {
            if !go_on((&mut slice.range, &mut work), key, weight(key, &[])) {
                return Next::Stop;
            }
            time_of(key).inspect(|_| tombstones.push(key));
            Next::Continue
        })?;
        work = 0;
        let ranges = (&[slice.range.clone()][..], times.start..=times.end - 1);
        weave::scan(
            (state, sealed),
            ranges,
            takes_hot.then(Search::default),
            &mut |_, key, found| {
                let taken = match found {
                    Found::Hot(value) | Found::Sealed(value) => time_of(key).map(|it| (it, value)),
                    Found::Deleted => None,
                };
                let more = taken.map_or(1, |it| SKIPS_PER_ROW * weight(key, it.1));
                if !go_on((&mut slice.range, &mut work), key, more) {
                    return Next::Stop;
                }
                slice.take(key, taken, matches!(found, Found::Hot(_)));
                Next::Continue
            },
        )?;
        slice.tombstones = tombstones.iter().take_while(|it| slice.range.reaches(it)).collect();
        Ok(slice)
    }

    #[inline]
    fn take(&mut self, key: &[u8], taken: Option<(i64, &[u8])>, is_hot: bool) {
        let Some((time, value)) = taken else {
            self.skipped += usize::from(is_hot);
            return;
        };
        self.keys.push(key);
        self.values.push(value);
        self.times.push(time);
        self.is_hot.push(is_hot);
    }

    pub fn len(&self) -> usize {
        self.times.len()
    }

    /// Whether no keys follow it.
    pub fn is_last(&self) -> bool {
        self.range.end.is_none()
    }

    /// Times that cut it into at most so many parts, each of which about fills a tile.
    fn cuts(&self, policy: &Policy, parts: usize) -> Vec<i64> {
        let times = if parts > 1 { &self.times[..] } else { &[] };
        let mut units = Vec::from_iter(times.iter().map(|&it| policy.floor(it)));
        units.sort_unstable();
        let least_rows = (policy.tile_rows / 2).max(self.len() / parts);
        let (mut cuts, mut start) = (Vec::new(), 0);
        for at in 1..units.len().saturating_sub(least_rows - 1) {
            if at - start >= least_rows && units[at] != units[at - 1] {
                cuts.push(units[at]);
                start = at;
            }
        }
        cuts
    }

    /// Starts the pass of which it is the first slice. That makes at most `parts` periods.
    pub fn start(&self, sealed: &mut Sealed, pass: Pass, policy: &Policy, parts: usize) {
        let (directory, times) = (&mut sealed.directory, &pass.times);
        let ends = [&[times.start][..], &self.cuts(policy, parts), &[times.end]].concat();
        let period = |ends: &[i64]| {
            let id = directory.next_period;
            directory.next_period = PeriodId(id.0 + 1);
            Period {
                id,
                times: ends[0]..ends[1],
                least_time: ends[1],
                rows: 0,
                bytes: 0,
                is_changed: false,
            }
        };
        let targets = Vec::from_iter(ends.windows(2).map(period));
        let replaced = directory.place_of(times.start)..directory.place_of(times.end);
        directory.periods.splice(replaced, targets);
        directory.passes.push(pass);
    }

    /// Puts its entries in tiles, and moves the pass at this place on.
    pub fn write(
        self,
        (state, sealed): (&dyn StateRead, &mut Sealed),
        (pass, policy): (usize, &Policy),
    ) -> Result<Moves> {
        let mut tiles = BTreeMap::new();
        let (directory, times) = (&sealed.directory, &sealed.directory.passes[pass].times);
        let targets = directory.place_of(times.start)..directory.place_of(times.end);
        let (periods, mut rows_of) =
            (&directory.periods[targets.clone()], vec![Vec::new(); targets.len()]);
        for (row, &time) in self.times.iter().enumerate() {
            rows_of[periods.partition_point(|it| it.times.end <= time)].push(row);
        }
        let mean_weight = 1
            + (self.keys.size_bytes() + self.values.size_bytes())
                / self.len().max(1)
                / BYTES_PER_ROW;
        for (place, rows) in targets.zip(rows_of).filter(|it| !it.1.is_empty()) {
            let period = &mut sealed.directory.periods[place];
            period.rows += rows.len() as u64;
            period.least_time =
                rows.iter().map(|&it| self.times[it]).fold(period.least_time, i64::min);
            let count = (rows.len() * mean_weight).div_ceil(policy.tile_rows);
            for rows in rows.chunks(rows.len().div_ceil(count)) {
                let [keys, values] = [&self.keys, &self.values]
                    .map(|all| Vec::from_iter(rows.iter().map(|&it| all.get(it))));
                let tile = Tile::encode(&*sealed.form, &keys, &values);
                period.bytes += tile.len() as u64;
                tiles.insert(period.id.tile_key(keys[keys.len() - 1]), Some(tile));
            }
        }
        let passed = sealed.directory.passes[pass].sources.iter().map(|source| KeyRange {
            start: source.id.tile_key(&self.range.start),
            end: Some(
                self.range.end.as_ref().map_or(source.id.end_key(), |it| source.id.tile_key(it)),
            ),
        });
        state.scan(ids::tiles(sealed.id), &Vec::from_iter(passed), &mut |_, key, _| {
            tiles.insert(key.to_vec(), None);
            Next::Continue
        })?;
        match self.range.end {
            Some(end) => sealed.directory.passes[pass].cursor = end,
            None => {
                let (id, periods) = (sealed.id, &sealed.directory.periods);
                let (rows, bytes) =
                    periods.iter().fold((0, 0), |all, it| (all.0 + it.rows, all.1 + it.bytes));
                tracing::debug!(%id, periods = periods.len(), rows, bytes, "a pass has ended");
                sealed.directory.passes.remove(pass);
            }
        }
        let mut run = RunBuilder::new();
        tiles.iter().for_each(|(key, tile)| run.push(key, tile.as_deref()));
        let hot = match self.is_hot.contains(&false) {
            true => self.keys.iter().zip(self.is_hot).filter(|it| it.1).map(|it| it.0).collect(),
            false => self.keys,
        };
        Ok(Moves { hot, tombstones: self.tombstones, tiles: Some(run.finish()) })
    }
}

fn weight(key: &[u8], value: &[u8]) -> usize {
    1 + (key.len() + value.len()) / BYTES_PER_ROW
}
