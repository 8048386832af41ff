//! Gathering the rows that a move takes from a region to the homes of their keys.

use std::collections::BTreeMap;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::compute::{cast, interleave};
use arrow::datatypes::{DataType, Int64Type};
use tidemark_base::{Error, Homes, Map, Position, RegionId, Result, RowSet, Timestamp, WriteAt};
use tidemark_catalog::{Op, Relation};

use crate::guests::{self, IDENTITY_COLUMNS, identities};
use crate::rows::batch_of;
use crate::{Filter, Piece, Write, WriteBuilder, all_at_home, map_keys};

/// Some of a region's strays, encoded for their homes.
#[derive(Default)]
pub struct Departure {
    pub rows: RowSet,
    pub arrivals: Vec<(RegionId, Write)>,
    /// The first position of the first piece that has more strays, if one has.
    pub rest_from: Option<Position>,
}

/// The strays so far: their batches, and for each home its rows' places in those.
#[derive(Default)]
struct Strays {
    batches: Vec<RecordBatch>,
    places: BTreeMap<RegionId, Vec<(usize, usize)>>,
    ordinals: Map<WriteAt, Vec<u32>>,
    bytes: usize,
}

impl Departure {
    /// Reads pieces of a region's own writes, in order, until it holds about `max_bytes`. Blocks.
    /// The arrivals count only if an epoch that is pinned by `deadline` enacts them.
    /// Rows that have expired, by their times and writes, stay where they are.
    pub fn gather(
        (stream, has_expired): (&Relation, impl Fn(i64, WriteAt) -> bool),
        pieces: &[Piece],
        homes: &Homes,
        max_bytes: usize,
        deadline: Timestamp,
    ) -> Result<Self> {
        let Some(key) = stream.shard_by() else { return Ok(Self::default()) };
        let width = stream.columns.len();
        let columns: Vec<_> = (width..width + IDENTITY_COLUMNS).chain(0..width).collect();
        let (mut strays, mut rest_from) = (Strays::default(), None);
        'pieces: for piece in pieces {
            if piece.is_known_home(homes.regions) || is_at_home(piece, stream, key, homes)? {
                continue;
            }
            let destination = |key| {
                let own = homes.all_of(key, stream.id).find(|home| *home == piece.region);
                own.unwrap_or_else(|| homes.of(key))
            };
            for batch in piece.read(stream, &columns, &Filter::default()) {
                if strays.bytes >= max_bytes {
                    rest_from = Some(piece.first);
                    break 'pieces;
                }
                let batch = batch?;
                let mut homes = map_keys(batch.column(IDENTITY_COLUMNS + key), destination)?;
                if let Some(time) = stream.retention.and(stream.time_column) {
                    let times = cast(batch.column(IDENTITY_COLUMNS + time), &DataType::Int64);
                    let times = times.map_err(Error::internal)?;
                    let rows = homes.iter_mut().zip(times.as_primitive::<Int64Type>());
                    for ((home, time), (at, _)) in rows.zip(identities(batch.columns())) {
                        if time.is_some_and(|time| has_expired(time, at)) {
                            *home = piece.region;
                        }
                    }
                }
                strays.add(batch, homes, piece.region);
            }
        }
        let arrivals = strays.encode(&guests::table(stream), deadline)?;
        let rows = strays.ordinals.into_iter().map(|(at, own)| (at, own.into_iter().collect()));
        Ok(Self { rows: rows.collect(), arrivals, rest_from })
    }

    pub fn count(&self) -> u64 {
        self.arrivals.iter().map(|(_, write)| write.rows()).sum()
    }
}

fn is_at_home(piece: &Piece, stream: &Relation, key: usize, homes: &Homes) -> Result<bool> {
    for keys in piece.read(stream, &[key], &Filter::default()) {
        if !all_at_home(keys?.column(0), (stream.id, piece.region), homes)? {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Strays {
    fn add(&mut self, batch: RecordBatch, homes: Vec<RegionId>, here: RegionId) {
        if homes.iter().all(|home| *home == here) {
            return;
        }
        let rows = identities(batch.columns()).zip(homes).enumerate();
        for (row, ((at, ordinal), home)) in rows.filter(|(_, (_, home))| *home != here) {
            self.places.entry(home).or_default().push((self.batches.len(), row));
            self.ordinals.entry(at).or_default().push(ordinal);
        }
        self.bytes +=
            batch.get_array_memory_size() + batch.num_rows() * size_of::<(usize, usize)>();
        self.batches.push(batch);
    }

    fn encode(&self, table: &Relation, deadline: Timestamp) -> Result<Vec<(RegionId, Write)>> {
        let column = |index| self.batches.iter().map(|it| it.column(index).as_ref()).collect();
        let columns: Vec<Vec<&dyn Array>> = (0..table.columns.len()).map(column).collect();
        let write = |(home, places): (&RegionId, &Vec<(usize, usize)>)| {
            let arrays = columns.iter().map(|all| interleave(all, places).map_err(Error::internal));
            let rows = batch_of(table.schema(), arrays.collect::<Result<_>>()?, places.len())?;
            let mut builder = WriteBuilder::new();
            builder.push(table, Op::Arrive { deadline }, &rows)?;
            Ok((*home, builder.finish()))
        };
        self.places.iter().map(write).collect()
    }
}
