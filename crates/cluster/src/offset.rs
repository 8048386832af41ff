//! How far this node's wall clock is from the coordinator's, so that nodes can act at the same moment.
//! Only speed rests on it.

use std::time::Duration;

use tidemark_base::Timestamp;

/// An estimate counts as this much less exact with each later reply, so that none stays for good.
const AGING: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClockOffset {
    /// The coordinator's clock less this node's.
    pub micros: i64,
    /// The most that it may be off by.
    error: Option<Duration>,
}

impl ClockOffset {
    /// Takes a reply that has just come, with the time that the coordinator put in it.
    pub fn hear(&mut self, theirs: Timestamp, ours: Timestamp, round_trip: Duration) {
        let (error, known_error) = (round_trip / 2, self.error.map(|it| it + AGING));
        let micros = theirs.0.saturating_sub(ours.0).saturating_add(error.as_micros() as i64);
        let change = Duration::from_micros(micros.abs_diff(self.micros));
        // Two estimates that cannot both hold mean a new coordinator, or a clock that was set.
        match known_error.filter(|known| *known < error && change <= *known + error) {
            Some(_) => self.error = known_error,
            None => *self = Self { micros, error: Some(error) },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_reply_counts_only_if_it_rules_the_estimate_out() {
        let mut offset = ClockOffset::default();
        let mut hear = |ahead_ms: i64, there_ms: u64, back_ms: u64| {
            let theirs = Timestamp((ahead_ms - back_ms as i64) * 1000);
            offset.hear(theirs, Timestamp(0), Duration::from_millis(there_ms + back_ms));
            offset.micros / 1000
        };
        assert_eq!(hear(20, 1, 9), 16);
        assert_eq!(hear(20, 1, 1), 20);
        assert_eq!(hear(20, 40, 2), 20);
        assert_eq!(hear(-7, 2, 2), -7);
    }
}
