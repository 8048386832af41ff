//! Runs one partition under a steady load, as fast as it can, and prints what each part costs.
//!
//! `cargo run --release -p tidemark-state --example load -- [budget MiB] [epochs] [touched %]`
//!
//! Each of 100 arrangements is keyed by (entity, time bucket), and its bucket turns every 10 to
//! 300 epochs, which leaves the old one cold. The load is a twelfth of a million keys an epoch.

use std::time::{Duration, Instant};

use tidemark_base::machine::StateMachine;
use tidemark_base::{ArrangementId, Attempt, Budget, Position, Result};
use tidemark_state::{Changes, KeyRange, Next, RunBuilder, StateRead, Store};

const ARRANGEMENTS: u64 = 100;
const ENTITIES: u64 = 833;
const HISTORY_EPOCHS: u64 = 60;
const MIB: f64 = (1 << 20) as f64;

fn key(entity: u64, bucket: u64) -> [u8; 16] {
    (u128::from(entity) << 64 | u128::from(bucket)).to_be_bytes()
}

fn bucket(arrangement: u64, epoch: u64) -> u64 {
    (epoch + arrangement) / [10, 60, 60, 300][arrangement as usize % 4]
}

/// Half of each value's bytes are random.
fn changes(
    epoch: u64,
    touched_percent: u64,
    random: &mut fastrand::Rng,
    building: &mut Duration,
) -> Changes {
    let mut changes = Changes::default();
    for arrangement in 0..ARRANGEMENTS {
        let value_bytes = [32, 64, 96, 160, 400][arrangement as usize % 5];
        let entities: Vec<_> =
            (0..ENTITIES).filter(|_| random.u64(..100) < touched_percent).collect();
        let words = (0..entities.len() * value_bytes / 16).map(|_| u128::from(random.u64(..)));
        let values: Vec<_> = words.flat_map(u128::to_le_bytes).collect();
        let run = timed(building, || {
            let mut run = RunBuilder::new();
            for (entity, value) in entities.iter().zip(values.chunks(value_bytes)) {
                run.push(&key(*entity, bucket(arrangement, epoch)), Some(value));
            }
            run.finish()
        });
        changes.runs.insert(ArrangementId(arrangement), run);
    }
    changes
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

fn main() -> Result<()> {
    let argument = |nth, default| {
        std::env::args().nth(nth).map_or(default, |text| text.parse().expect("a number"))
    };
    let (budget_mib, epochs, touched_percent) =
        (argument(1, 1024), argument(2, 600), argument(3, 100));
    let (dir, budget) =
        (tempfile::tempdir()?, Budget::new("view state", (budget_mib as usize) << 20));
    let store = Store::open(dir.path(), budget.clone())?;
    let mut random = fastrand::Rng::with_seed(1);
    let [mut building, mut applying, mut maintaining, mut longest] = [Duration::ZERO; 4];
    let (mut position, mut keys, mut logged_bytes, mut peak_bytes) = (Position(0), 0, 0, 0);
    for epoch in 1..=epochs {
        let changes = changes(epoch, touched_percent, &mut random, &mut building);
        keys += changes.runs.values().map(|run| run.len()).sum::<usize>();
        for entry in timed(&mut building, || changes.entries(Attempt(epoch), Attempt(epoch - 1))) {
            (position, logged_bytes) = (position.next(), logged_bytes + entry.len());
            timed(&mut applying, || store.apply(position, entry));
        }
        peak_bytes = budget.used_bytes().max(peak_bytes);
        let before = maintaining;
        timed(&mut maintaining, || store.maintain(Attempt(epoch.saturating_sub(HISTORY_EPOCHS))))?;
        longest = longest.max(maintaining - before);
    }
    let (per_key, stats) = (|time: Duration| time.as_nanos() / keys as u128, store.stats());
    println!(
        "{} keys and {:.1} MiB of log an epoch",
        keys as u64 / epochs,
        logged_bytes as f64 / epochs as f64 / MIB
    );
    println!(
        "ns a key: build {}, apply {}, maintain {} (longest call {longest:.0?})",
        per_key(building),
        per_key(applying),
        per_key(maintaining)
    );
    println!("memory: peak {:.0} of {budget_mib} MiB", peak_bytes as f64 / MIB);
    println!(
        "disk: {:.0} MiB, {:.2} bytes written for each logged",
        stats.disk_bytes as f64 / MIB,
        stats.written_bytes as f64 / logged_bytes as f64
    );
    println!("layers an arrangement: {:.1}", stats.layers as f64 / ARRANGEMENTS as f64);
    measure_reads(&*store.at(Attempt(epochs))?, epochs)
}

fn measure_reads(state: &dyn StateRead, epoch: u64) -> Result<()> {
    let [mut absent, mut cold, mut hot, mut prefix, mut whole] = [Duration::ZERO; 5];
    let (mut prefix_rows, mut whole_rows) = (0, 0);
    for arrangement in 0..ARRANGEMENTS {
        let (id, now) = (ArrangementId(arrangement), bucket(arrangement, epoch));
        for (total, bucket) in
            [(&mut absent, now + 1), (&mut cold, now.saturating_sub(1)), (&mut hot, now)]
        {
            let keys: Vec<_> = (0..ENTITIES).map(|entity| key(entity, bucket)).collect();
            let keys: Vec<_> = keys.iter().map(|key| &key[..]).collect();
            timed(total, || state.get_many(id, &keys, &mut |_, _| ()))?;
        }
        let count = |range, rows: &mut u32| {
            state.scan(id, &[range], &mut |_, _, _| {
                *rows += 1;
                Next::Continue
            })
        };
        timed(&mut prefix, || {
            count(KeyRange::prefix(&(arrangement * 8).to_be_bytes()), &mut prefix_rows)
        })?;
        timed(&mut whole, || count(KeyRange::all(), &mut whole_rows))?;
    }
    let [absent, cold, hot] =
        [absent, cold, hot].map(|time| time / (ARRANGEMENTS * ENTITIES) as u32);
    println!("get, a key: absent {absent:?}, cold {cold:?}, hot {hot:?}");
    let (prefix, prefix_rows) = (prefix / ARRANGEMENTS as u32, prefix_rows / ARRANGEMENTS as u32);
    println!(
        "scan: a prefix of {prefix_rows} rows {prefix:.0?}; everything, a row {:?}",
        whole / whole_rows
    );
    Ok(())
}
