//! Runs one partition whose keys each report now and then, and prints a row's CPU time in each part.
//!
//! `cargo run --release -p tidemark-state --example scattered -- [budget MiB] [keys] [rows an epoch] [waves] [is owner]`
//!
//! Each row probes a dimension, replaces its key's latest value, adds to a bucket that turns every
//! four waves, and appends an entry that nobody reads. A replica that is not the owner only applies.

use std::time::Duration;

use nix::time::ClockId;
use tidemark_base::machine::StateMachine;
use tidemark_base::{ArrangementId, Attempt, Budget, Position, Result};
use tidemark_state::{Changes, Field, KeyRange, Next, RunBuilder, Search, StateRead, Stem, Store};

const DIMENSION: ArrangementId = ArrangementId(0);
const LATEST: ArrangementId = ArrangementId(1);
const BUCKETS: ArrangementId = ArrangementId(2);
const FACTS: ArrangementId = ArrangementId(3);
const HISTORY_EPOCHS: u64 = 25;
const MIB: f64 = (1 << 20) as f64;

/// A partition has one id in twelve.
fn key(entity: u64, bucket: Option<u64>) -> Vec<u8> {
    let id = (entity as u32 * 12 + entity as u32 % 11).to_be_bytes();
    let time = bucket.map(|it| [&[1][..], &(it * 900_000_000 + (1 << 50)).to_be_bytes()].concat());
    [&[1][..], &id, &time.unwrap_or_default()].concat()
}

#[derive(Default)]
struct Times {
    probing: Duration,
    getting: Duration,
    building: Duration,
    applying: Duration,
    maintaining: Duration,
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("there is a clock"));
    let start = now();
    let result = work();
    *total += now() - start;
    result
}

fn read(state: &dyn StateRead, entities: &[u64], wave: u64, times: &mut Times) -> Result<()> {
    let ranges = Vec::from_iter(entities.iter().map(|it| KeyRange::prefix(&key(*it, None))));
    let (stem, mut found) = (Stem(vec![Field::Bytes(5)]), 0);
    let search = Search { stem: Some(&stem), ..Search::default() };
    timed(&mut times.probing, || {
        state.search(DIMENSION, &ranges, search, &mut |_, _, value| {
            found += usize::from(value[0] == 1);
            Next::Continue
        })
    })?;
    for (id, bucket) in [(LATEST, None), (BUCKETS, Some(wave / 4))] {
        let keys = Vec::from_iter(entities.iter().map(|it| key(*it, bucket)));
        let keys = Vec::from_iter(keys.iter().map(Vec::as_slice));
        let mut count = |_, value: &[u8]| found += usize::from(value[0] == 1);
        timed(&mut times.getting, || state.get_many(id, &keys, &mut count))?;
    }
    let tables = 1 + usize::from(wave > 0) + usize::from(!wave.is_multiple_of(4));
    assert_eq!(found, tables * entities.len());
    Ok(())
}

/// The first wave is the dimension's.
fn changes(entities: &[u64], wave: Option<u64>, times: &mut Times) -> Changes {
    let tables = match wave {
        None => vec![(DIMENSION, None, 10)],
        Some(wave) => {
            vec![(LATEST, None, 26), (BUCKETS, Some(wave / 4), 40), (FACTS, Some(wave), 18)]
        }
    };
    let mut changes = Changes::default();
    for (id, bucket, value_bytes) in tables {
        let keys = Vec::from_iter(entities.iter().map(|it| key(*it, bucket)));
        let mut values = vec![0; keys.len() * value_bytes];
        fastrand::fill(&mut values);
        values.iter_mut().step_by(value_bytes).for_each(|first| *first = 1);
        let run = timed(&mut times.building, || {
            let mut run = RunBuilder::new();
            keys.iter().zip(values.chunks(value_bytes)).for_each(|it| run.push(it.0, Some(it.1)));
            run.finish()
        });
        changes.runs.insert(id, run);
    }
    changes
}

fn main() -> Result<()> {
    let argument = |nth, default: u64| {
        std::env::args().nth(nth).map_or(default, |text| text.parse().expect("a number"))
    };
    let (budget_mib, keys, rows) = (argument(1, 256), argument(2, 800_000), argument(3, 2000));
    let (waves, is_owner) = (argument(4, 6), argument(5, 1) == 1);
    let (dir, budget) = (tempfile::tempdir()?, Budget::new("state", (budget_mib as usize) << 20));
    let store = Store::open(dir.path(), budget.clone())?;
    let (mut order, mut random) = (Vec::from_iter(0..keys), fastrand::Rng::with_seed(1));
    let (mut times, mut position, mut epoch) = (Times::default(), Position(0), 0);
    let (mut logged_bytes, mut peak_bytes, mut peak_disk_bytes) = (0, 0, 0);
    for wave in [None].into_iter().chain((0..waves).map(Some)) {
        random.shuffle(&mut order);
        for entities in order.chunks_mut(rows as usize) {
            entities.sort_unstable();
            if let Some(wave) = wave.filter(|_| is_owner) {
                read(&*store.at(Attempt(epoch))?, entities, wave, &mut times)?;
            }
            epoch += 1;
            let changes = changes(entities, wave, &mut times);
            for entry in changes.entries(Attempt(epoch), Attempt(epoch - 1)) {
                (position, logged_bytes) = (position.next(), logged_bytes + entry.len());
                timed(&mut times.applying, || store.apply(position, entry));
            }
            peak_bytes = budget.used_bytes().max(peak_bytes);
            let oldest = Attempt(epoch.saturating_sub(HISTORY_EPOCHS));
            timed(&mut times.maintaining, || store.maintain(oldest))?;
            peak_disk_bytes = store.stats().disk_bytes.max(peak_disk_bytes);
        }
    }
    let Times { probing, getting, building, applying, maintaining } = times;
    let [probe, get, build, apply, maintain] = [probing, getting, building, applying, maintaining]
        .map(|time| time.as_nanos() as u64 / (keys * waves));
    let stats = store.stats();
    println!(
        "ns a row: probe {probe}, two gets {get}, build {build}, apply {apply}, maintain {maintain}; \
         written {:.2} of the log; peak MiB: memory {:.0}, disk {:.0}; {} layers",
        stats.written_bytes as f64 / logged_bytes as f64,
        peak_bytes as f64 / MIB,
        peak_disk_bytes as f64 / MIB,
        stats.layers
    );
    Ok(())
}
