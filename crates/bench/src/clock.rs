//! One time line for schedules, measurements and the data's timestamps.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use chrono::{DateTime, Utc};
use tokio::time::Instant;

/// Microseconds: since 1970 for a time, or a length of time.
pub type Micros = i64;

pub const SECOND: Micros = 1_000_000;
pub const MINUTE: Micros = 60 * SECOND;
pub const QUARTER: Micros = 15 * MINUTE;
pub const HOUR: Micros = 60 * MINUTE;
pub const DAY: Micros = 24 * HOUR;

/// PostgreSQL's binary timestamps count from the year 2000.
pub const YEAR_2000: Micros = 946_684_800 * SECOND;

/// The wall clock is read once, so that a step in it cannot bend a measurement.
static ORIGIN: LazyLock<(Instant, Micros)> =
    LazyLock::new(|| (Instant::now(), Utc::now().timestamp_micros()));

/// Puts this process on another machine's time.
static SHIFT: AtomicI64 = AtomicI64::new(0);

/// Moves the time line. Nothing may be scheduled or measured before this.
pub fn shift(by: Micros) {
    SHIFT.fetch_add(by, Ordering::Relaxed);
}

fn origin() -> (Instant, Micros) {
    (ORIGIN.0, ORIGIN.1 + SHIFT.load(Ordering::Relaxed))
}

pub fn now() -> Micros {
    let (instant, wall) = origin();
    wall + instant.elapsed().as_micros() as Micros
}

pub async fn sleep_until(time: Micros) {
    let (instant, wall) = origin();
    tokio::time::sleep_until(instant + Duration::from_micros((time - wall).max(0) as u64)).await;
}

/// The start of the bucket of `width` that holds `time`.
pub fn bucket(time: Micros, width: Micros) -> Micros {
    time - time.rem_euclid(width)
}

pub fn seconds(length: Micros) -> f64 {
    length as f64 / SECOND as f64
}

pub fn date_time(time: Micros) -> DateTime<Utc> {
    DateTime::from_timestamp_micros(time).unwrap_or_default()
}

/// The time as a SQL literal.
pub fn literal(time: Micros) -> String {
    format!("timestamptz '{}'", date_time(time).format("%Y-%m-%d %H:%M:%S%.6f+00"))
}
