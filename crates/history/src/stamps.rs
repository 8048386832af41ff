//! The stream whose rows expire, and what it and its views must hold at a `pinned_at`.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use fastrand::Rng;

use crate::record::Answer;
use crate::schema::{GROUPS, Row};
use crate::shapes::Shape;

pub const RETENTION_S: i64 = 6;
/// The window of the view that filters by `now()`.
pub const RECENT_S: i64 = 3;
/// The retention of the view that has its own.
pub const FADING_S: i64 = 4;
const SECOND_US: i64 = 1_000_000;

/// Near the present. Some rows have expired when they arrive, and some are yet to come.
pub fn any_time_us(random: &mut Rng) -> i64 {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    now.as_micros() as i64 + random.i64(-(RETENTION_S + 1) * SECOND_US..2 * SECOND_US)
}

fn row(id: i64) -> Row {
    [id, id % GROUPS, id * 7 % 1000]
}

pub fn insert_sql(id: u64, at_us: i64) -> String {
    let ([w, k, v], seconds, micros) = (row(id as i64), at_us / SECOND_US, at_us % SECOND_US);
    format!(
        "INSERT INTO history_stamps VALUES \
         ({w}, {k}, {v}, to_timestamp({seconds}) + interval '{micros} microseconds')"
    )
}

/// The time and row of each.
#[derive(Default)]
pub struct Stamps(Vec<(i64, Row)>);

impl Stamps {
    pub fn append(&mut self, id: i64, at_us: i64) {
        self.0.push((at_us, row(id)));
    }

    /// None for a shape that does not read this stream.
    pub fn answer(&self, shape: Shape, now_us: i64) -> Option<Answer> {
        let ago_us = |seconds| now_us - seconds * SECOND_US;
        Some(match shape {
            Shape::Stamps => {
                let live = self.0.iter().filter(|(at_us, _)| *at_us >= ago_us(RETENTION_S));
                live.map(|&(_, row)| row).collect()
            }
            Shape::StampTotals => self.totals(|_| Some(0)),
            Shape::Recent => self.totals(|at_us| (at_us > ago_us(RECENT_S)).then_some(0)),
            Shape::Fading => self.totals(|at_us| {
                Some(at_us - at_us % SECOND_US).filter(|&tick_us| tick_us >= ago_us(FADING_S))
            }),
            _ => return None,
        })
    }

    /// The count and sum for each key and bucket. A time without a bucket is left out.
    fn totals(&self, bucket: impl Fn(i64) -> Option<i64>) -> Answer {
        let mut groups = BTreeMap::<_, Row>::new();
        for &(at_us, [_, key, value]) in &self.0 {
            let Some(bucket) = bucket(at_us) else { continue };
            let group = groups.entry((key, bucket)).or_insert([key, 0, 0]);
            *group = [key, group[1] + 1, group[2] + value];
        }
        groups.into_values().collect()
    }
}
