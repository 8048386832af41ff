//! The statements that move meters and correct past readings.

use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::{Meters, Read, Scheduled, TARIFFS};
use crate::clock::{Micros, SECOND, literal};
use crate::workload::{Purpose, offsets, random};

const METERS_PER_MOVE: usize = 20;
/// A statement is acknowledged only when its epoch commits. With this many lanes, each has ten
/// seconds for one before the next is due.
const MOVE_LANES: i32 = 10;
const CORRECT_EVERY_S: i64 = 5;
/// The readings of this many producers are corrected, each in a lane of its own.
const CORRECTION_LANES: u32 = 4;
/// A correction is of a reading that was sent about this long before.
const CORRECTION_DELAY_S: i64 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Feeder(Vec<i32>, i32),
    Tariff(Vec<i32>, i32),
    /// The reading came in `write`, which is a producer and a number.
    Correct {
        meter: i32,
        ts: Micros,
        wh: i32,
        write: (u32, i64),
    },
}

impl Change {
    pub fn sql(&self) -> String {
        let set = |column, value, ids: &[i32]| {
            let ids: Vec<_> = ids.iter().map(i32::to_string).collect();
            format!("UPDATE meters SET {column} = {value} WHERE id IN ({})", ids.join(", "))
        };
        match self {
            Self::Feeder(ids, feeder) => set("feeder", feeder, ids),
            Self::Tariff(ids, tariff) => set("tariff", tariff, ids),
            Self::Correct { meter, ts, wh, .. } => format!(
                "UPDATE reads SET kwh = {}, quality = 2 WHERE meter = {meter} AND ts = {}",
                f64::from(*wh) / 1000.0,
                literal(*ts)
            ),
        }
    }
}

/// One statement a second. Lane `n` owns the ids that leave `n` when divided by the number of lanes.
pub(super) fn of_meters(meters: &Meters) -> Vec<Vec<Scheduled>> {
    let rng = &mut random(meters.seed, Purpose::Moves, &[]);
    let mut lanes = vec![Vec::new(); MOVE_LANES as usize];
    for (number, offset) in (0..).zip(offsets(1, meters.changing_s)) {
        let lane = number % MOVE_LANES;
        let id = |_| rng.random_range(0..meters.count / MOVE_LANES) * MOVE_LANES + lane;
        let ids = (0..METERS_PER_MOVE).map(id).collect();
        let change = match number % 3 {
            0 => Change::Tariff(ids, rng.random_range(0..TARIFFS)),
            _ => Change::Feeder(ids, meters.any_feeder(rng)),
        };
        lanes[lane as usize].push(Scheduled { offset, change });
    }
    lanes
}

/// A correction acts only on what is saved, so it names the write that its client must wait for.
pub(super) fn of_reads(meters: &Meters) -> Vec<Vec<Scheduled>> {
    let (rng, pace) = (&mut random(meters.seed, Purpose::Corrections, &[]), &meters.waves.pace);
    let count = CORRECTION_LANES.min(pace.producers().end);
    let mut lanes = vec![Vec::new(); count as usize];
    for (producer, offset) in (0..count).cycle().zip(offsets(CORRECT_EVERY_S, meters.changing_s)) {
        let sent = 0..offset / SECOND - CORRECTION_DELAY_S + 1;
        let Some(batch) = pace.batches(producer, 0, (sent.end - 10).max(0)..sent.end).last() else {
            continue;
        };
        let Read { meter, ts, wh, .. } = meters.waves.rows(&batch).choose(rng).expect("not empty");
        // Half of the corrections lower a value that may have been its meter's peak.
        let (wh, write) = (rng.random_range(0..2 * wh), (producer, batch.number));
        let change = Change::Correct { meter, ts, wh, write };
        lanes[producer as usize].push(Scheduled { offset, change });
    }
    lanes
}
