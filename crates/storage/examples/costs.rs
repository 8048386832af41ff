//! Measures each step of a region's work, on one thread, with rows like a grid's meter readings.
//!
//! `cargo run --release -p tidemark-storage --example costs -- [ROWS_PER_WRITE [KEYS]]`

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{
    ArrayRef, Float64Array, Int16Array, Int32Array, RecordBatch, TimestampMicrosecondArray,
};
use fastrand::Rng;
use tidemark_base::machine::StateMachine;
use tidemark_base::{Budget, Position, RegionId, Result, Timestamp};
use tidemark_catalog::{Catalog, Change, Column, ColumnType, Kind, Op, Relation, UTC};
use tidemark_storage::{Condition, Filter, Header, Part, Region, Test, Token, Value, WriteBuilder};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROWS: usize = 1_000_000;
const PRODUCERS: usize = 30;
const WRITE_INTERVAL_US: i64 = 200_000;
/// Each step's best time is reported, which is the least disturbed by other work.
const ROUNDS: usize = 7;

fn readings() -> Relation {
    use ColumnType::{Double, Int, SmallInt, TimestampTz};
    let names = "ts key feeder phase voltage current power frequency quality".split(' ');
    let types = [TimestampTz, Int, SmallInt, SmallInt, Double, Double, Double, Double, SmallInt];
    let columns = names.zip(types).map(|(name, of)| Column::new(name, of, name == "frequency"));
    let table = Relation::new("readings", columns.collect(), Kind::Stream { shard_by: Some(1) });
    Relation { time_column: Some(0), ..table }
}

/// The `index`th write. Its producer has its own share of the keys, which are scattered and skewed.
fn batch(
    table: &Relation,
    index: usize,
    rows: usize,
    keys: usize,
    random: &mut Rng,
) -> RecordBatch {
    let mut draw = |f: &dyn Fn(&mut Rng) -> f64| (0..rows).map(|_| f(random)).collect::<Vec<_>>();
    let normal = |r: &mut Rng| (0..12).map(|_| r.f64()).sum::<f64>() - 6.0;
    let round = |value: f64, factor: f64| (value * factor).round() / factor;
    let small = |values: Vec<f64>| Int16Array::from_iter_values(values.iter().map(|&v| v as i16));

    let backlog_us = if index % 200 == 199 { 6 * 3600 * 1_000_000 } else { WRITE_INTERVAL_US };
    let now_us = 1_800_000_000_000_000 + (index / PRODUCERS) as i64 * WRITE_INTERVAL_US;
    let times = draw(&|r| r.f64()).into_iter().map(|age| now_us - (age * backlog_us as f64) as i64);
    let key = |rank: f64| ((rank as usize * PRODUCERS + index % PRODUCERS) * 7919 % 48_000) as i32;
    let ranks = draw(&|r| r.f64().powi(3) * (keys / PRODUCERS) as f64);
    let voltage = draw(&|r| round(230.0 + 5.0 * normal(r), 10.0));
    let current = draw(&|r| round((0..4).map(|_| -15.0 * (1.0 - r.f64()).ln()).sum(), 100.0));
    let factor = draw(&|r| (0.9 + r.f64() / 10.0) * if r.u8(..8) == 0 { -1e-3 } else { 1e-3 });
    let power = (0..rows).map(|row| round(voltage[row] * current[row] * factor[row], 1000.0));
    let frequency =
        draw(&|r| if r.u8(..10) == 0 { 0.0 } else { round(50.0 + 0.02 * normal(r), 1000.0) });
    let arrays: Vec<ArrayRef> = vec![
        Arc::new(TimestampMicrosecondArray::from_iter_values(times).with_timezone(UTC)),
        Arc::new(Int32Array::from_iter_values(ranks.into_iter().map(key))),
        Arc::new(small(draw(&|r| r.u8(0..4).into()))),
        Arc::new(small(draw(&|r| r.u8(1..4).into()))),
        Arc::new(Float64Array::from(voltage.clone())),
        Arc::new(Float64Array::from(current.clone())),
        Arc::new(Float64Array::from_iter_values(power)),
        Arc::new(frequency.into_iter().map(|f| (f > 0.0).then_some(f)).collect::<Float64Array>()),
        Arc::new(small(draw(&|r| if r.u8(..100) < 97 { 0.0 } else { r.u8(1..4).into() }))),
    ];
    RecordBatch::try_new(table.schema(), arrays).expect("the arrays fit the table")
}

/// The best time of each step, in the order of the steps.
#[derive(Default)]
struct Times(Vec<(&'static str, Duration)>);

impl Times {
    fn measure<T>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let started = Instant::now();
        let (output, time) = (std::hint::black_box(work()), started.elapsed());
        match self.0.iter_mut().find(|known| known.0 == step) {
            Some(known) => known.1 = time.min(known.1),
            None => self.0.push((step, time)),
        }
        output
    }
}

/// Returns the bytes in the log and in the segment.
fn round(catalog: &Catalog, batches: &[RecordBatch], times: &mut Times) -> Result<(usize, u64)> {
    let (table, dir) = (catalog.find("readings")?, tempfile::tempdir()?);
    let region = Region::open(dir.path(), RegionId(0), Budget::new("tails", 1 << 30))?;
    let encode = |(sequence, batch)| {
        let mut builder = WriteBuilder::new();
        builder.push(table, Op::Insert, batch)?;
        let name =
            Some(format!("p{}:{}", sequence % PRODUCERS as u64, sequence / PRODUCERS as u64));
        let (token, name_retention) = (Token { source: 1, sequence }, Duration::from_secs(3600));
        Ok(builder.finish().entries(&Header {
            oldest_open: 0,
            follows: Default::default(),
            advance: None,
            misses: Default::default(),
            splits: None,
            tables: Default::default(),
            catalog: Default::default(),
            name,
            token,
            logged_at: Timestamp(1),
            name_retention,
        }))
    };
    let entries =
        times.measure("encode", || (0..).zip(batches).map(encode).collect::<Result<Vec<_>>>());
    let entries = entries?.concat();
    let end = Position(entries.len() as u64);
    let apply = |(position, entry): (u64, &bytes::Bytes)| {
        _ = region.apply(Position(position), entry.clone())
    };
    times.measure("apply", || (1..).zip(&entries).for_each(apply));

    let range = times.measure("pin", || region.pin(Position(0), usize::MAX))?;
    let parts: Vec<_> = range.writes.iter().flat_map(|write| &write.parts).collect();
    times.measure("decode each write", || {
        parts.iter().try_for_each(|part| part.decode(table).map(drop))
    })?;
    let mut groups = parts.chunks(8192usize.div_ceil(batches[0].num_rows()));
    times.measure("decode together", || {
        groups.try_for_each(|parts| Part::decode_all(parts, table).map(drop))
    })?;

    let scan = |key: Option<i64>| {
        let test = key.map(|key| Condition { column: 1, test: Test::OneOf(vec![Value::Int(key)]) });
        let (filter, all) = (Filter { conditions: Vec::from_iter(test) }, Vec::from_iter(0..9));
        let pieces = region.scan(table, &tidemark_base::Cut::through(end))?;
        pieces
            .iter()
            .flat_map(|piece| piece.read(table, &all, &filter))
            .try_for_each(|b| b.map(drop))
    };
    let (present, absent) = (Some(1500 * 7919 % 48_000), Some(47_999 * 7919 % 48_000));
    times.measure("tail: one key", || scan(present))?;
    times.measure("flush, with its syncs", || region.flush(end, catalog))?;
    times.measure("segment: all rows", || scan(None))?;
    times.measure("segment: one key", || scan(present))?;
    times.measure("segment: a rare or absent key", || scan(absent))?;
    Ok((entries.iter().map(|entry| entry.len()).sum(), region.stats().segment_bytes))
}

fn main() -> Result<()> {
    let argument = |index| std::env::args().nth(index).map(|n| n.parse().expect("a number"));
    let (write_rows, keys) = (argument(1).unwrap_or(1250), argument(2).unwrap_or(3000));
    let catalog = Catalog::default().with(Change::Create(readings()), |_| true)?;
    let (table, mut random) = (catalog.find("readings")?, Rng::with_seed(1));
    let write = |index| batch(table, index, write_rows, keys, &mut random);
    let batches: Vec<_> = (0..ROWS / write_rows).map(write).collect();

    let (mut times, mut sizes) = (Times::default(), (0, 0));
    for _ in 0..ROUNDS {
        sizes = round(&catalog, &batches, &mut times)?;
    }
    let per_row = |amount: f64| amount / (batches.len() * write_rows) as f64;
    println!("{ROWS} rows in writes of {write_rows}, with {keys} keys");
    for (step, time) in times.0 {
        println!("{step:30} {:8.2} ns a row {time:12.2?}", per_row(time.as_nanos() as f64));
    }
    let (log, segment) = (per_row(sizes.0 as f64), per_row(sizes.1 as f64));
    println!("{log:.2} bytes a row in the log, {segment:.2} in a segment");
    Ok(())
}
