//! Times without a zone that `--time-zone` does not settle, as its clocks repeat or skip them.

use anyhow::bail;
use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use chrono::{DateTime, SecondsFormat};
use tidemark_catalog::ColumnType;
use tidemark_sql::Zone;
use tidemark_sql::value::{ColumnReader, MICROS_PER_DAY, MICROS_PER_SECOND, SECONDS_PER_DAY};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum ClockChange {
    /// The earlier of the two instants
    Earlier,
    /// The later one, as in SQL
    Later,
    /// The rows go through the repeated hour twice, in order
    InOrder,
}

/// Follows one `timestamptz` column through a file.
pub struct LocalTimes {
    zone: Zone,
    choice: Option<ClockChange>,
    /// The last row's local time if that was a repeated one, and whether it was in the second pass.
    repeated: Option<(i64, bool)>,
}

impl LocalTimes {
    /// `None` if the zone's clocks never change.
    pub fn new(zone: Zone, choice: Option<ClockChange>) -> Option<Self> {
        matches!(zone, Zone::Named(_)).then_some(Self { zone, choice, repeated: None })
    }

    /// Gives the value an offset if the server would take it for the wrong instant.
    pub fn settle(&mut self, value: &mut String) -> anyhow::Result<()> {
        let before = self.repeated.take();
        // What cannot be read is left for the server to refuse.
        let Some(local) = instant(value, Zone::UTC) else { return Ok(()) };
        let seconds = local.div_euclid(MICROS_PER_SECOND);
        let offsets = [-1, 1].map(|days| self.zone.offset_at(seconds + days * SECONDS_PER_DAY));
        if offsets[0] == offsets[1] {
            return Ok(());
        }
        let fits = offsets.map(|it| self.zone.offset_at(seconds - i64::from(it)) == it);
        let has_own_zone = instant(value, Zone::Fixed { seconds_east: 3600 }) == Some(local);
        if fits[0] != fits[1] || has_own_zone {
            return Ok(());
        }
        let (is_repeated, zone) = (fits[0], self.zone.arrow_name());
        let is_later = match (self.choice, is_repeated) {
            (Some(ClockChange::Earlier), _) => false,
            (Some(ClockChange::Later), _) => true,
            (Some(ClockChange::InOrder), true) => {
                let is_later = match before.filter(|(last, _)| is_same_night(*last, local)) {
                    None => false,
                    Some((last, was_later)) if local > last => was_later,
                    Some((_, false)) => true,
                    Some((_, true)) => bail!(
                        "{value:?} goes back a second time in an hour that {zone} has only twice; \
                         write the times with their offsets"
                    ),
                };
                self.repeated = Some((local, is_later));
                is_later
            }
            (None, true) => bail!(
                "{value:?} happens twice in {zone}, as the clocks go back; write the times with \
                 their offsets, or say --clock-change in-order, earlier or later"
            ),
            (_, false) => bail!(
                "{value:?} never happens in {zone}, as the clocks go forward; check --time-zone, \
                 or say --clock-change earlier or later"
            ),
        };
        let earlier = local - i64::from(offsets[0].max(offsets[1])) * MICROS_PER_SECOND;
        if !is_later && let Some(earlier) = DateTime::from_timestamp_micros(earlier) {
            *value = earlier.to_rfc3339_opts(SecondsFormat::AutoSi, true);
        }
        Ok(())
    }
}

fn is_same_night(a: i64, b: i64) -> bool {
    a.abs_diff(b) < MICROS_PER_DAY as u64
}

fn instant(text: &str, zone: Zone) -> Option<i64> {
    let mut reader = ColumnReader::new(ColumnType::TimestampTz, zone);
    reader.push_text(text.as_bytes()).ok()?;
    Some(reader.finish().as_primitive::<TimestampMicrosecondType>().value(0))
}
