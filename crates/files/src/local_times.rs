//! Times without a zone that `--time-zone` does not settle, as its clocks repeat or skip them.

use anyhow::bail;
use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use chrono::{DateTime, SecondsFormat};
use tidemark_catalog::ColumnType;
use tidemark_sql::Zone;
use tidemark_sql::value::array::split_text;
use tidemark_sql::value::{ColumnReader, MICROS_PER_SECOND, SECONDS_PER_DAY};

use super::in_order::{Order, Place};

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
#[derive(Clone)]
pub struct LocalTimes {
    zone: Zone,
    choice: Option<ClockChange>,
    order: Order,
}

impl LocalTimes {
    /// `None` if the zone's clocks never change.
    pub fn new(zone: Zone, choice: Option<ClockChange>) -> Option<Self> {
        matches!(zone, Zone::Named(_)).then_some(Self { zone, choice, order: Order::default() })
    }

    /// Gives the value an offset if the server would take it for the wrong instant. `cells` gives
    /// the hashes of its row's other values.
    pub fn settle(
        &mut self,
        value: &mut String,
        cells: impl Fn() -> Vec<u64>,
    ) -> anyhow::Result<()> {
        if value.trim_start().starts_with('{') {
            return self.settle_elements(value);
        }
        // What cannot be read is left for the server to refuse.
        let Some(local) = instant(value, Zone::UTC) else { return Ok(()) };
        let (zone, seconds) = (self.zone, local.div_euclid(MICROS_PER_SECOND));
        let offsets = [-1, 1].map(|days| zone.offset_at(seconds + days * SECONDS_PER_DAY));
        let is_near = offsets[0] != offsets[1];
        let has_own_zone = || instant(value, Zone::Fixed { seconds_east: 3600 }) == Some(local);
        if is_near && has_own_zone() {
            return Ok(());
        }
        let instants = |local: i64| {
            let seconds = local.div_euclid(MICROS_PER_SECOND);
            let fits = |it: &&i32| zone.offset_at(seconds - i64::from(**it)) == **it;
            if is_near { offsets.iter().filter(fits).count() } else { 1 }
        };
        let is_earlier = match (self.choice, instants(local)) {
            (None | Some(ClockChange::InOrder), 0) => bail!(
                "{value:?} never happens in {}, as the clocks go forward; check --time-zone, \
                 or say --clock-change earlier or later",
                zone.arrow_name()
            ),
            (None, 2) => bail!(
                "{value:?} happens twice in {}, as the clocks go back; write the times with \
                 their offsets, or say --clock-change in-order, earlier or later",
                zone.arrow_name()
            ),
            (Some(ClockChange::InOrder), count) => {
                let place = match (count, instants(local.saturating_sub(1))) {
                    (2, _) => Place::Repeated,
                    (_, 2) => Place::End,
                    _ => Place::Outside,
                };
                let hour_us = i64::from(offsets[0] - offsets[1]) * MICROS_PER_SECOND;
                let cells = if is_near { cells() } else { Vec::new() };
                self.order.is_earlier(local, place, hour_us, &cells)?
            }
            (choice, count) => choice == Some(ClockChange::Earlier) && count != 1,
        };
        let earlier = || local - i64::from(offsets[0].max(offsets[1])) * MICROS_PER_SECOND;
        if is_earlier && let Some(earlier) = DateTime::from_timestamp_micros(earlier()) {
            *value = earlier.to_rfc3339_opts(SecondsFormat::AutoSi, true);
        }
        Ok(())
    }

    /// The times in an array are in no order of rows.
    fn settle_elements(&self, array: &mut String) -> anyhow::Result<()> {
        let choice = self.choice.filter(|it| *it != ClockChange::InOrder);
        let mut each = Self { zone: self.zone, choice, order: Order::default() };
        let elements = split_text(array).unwrap_or_default().into_iter();
        let texts =
            Vec::from_iter(elements.map(|it| Some(String::from_utf8_lossy(&it?).into_owned())));
        let mut settled = texts.clone();
        settled.iter_mut().flatten().try_for_each(|time| each.settle(time, Vec::new))?;
        if settled != texts {
            let quoted = |it: Option<String>| it.map_or("NULL".into(), |it| format!("{it:?}"));
            *array = format!("{{{}}}", Vec::from_iter(settled.into_iter().map(quoted)).join(","));
        }
        Ok(())
    }

    /// Fails if the file's end leaves its order in doubt.
    pub fn finish(&mut self) -> anyhow::Result<()> {
        self.order.finish()
    }
}

pub fn instant(text: &str, zone: Zone) -> Option<i64> {
    let mut reader = ColumnReader::new(ColumnType::TimestampTz, zone);
    reader.push_text(text.as_bytes()).ok()?;
    Some(reader.finish().as_primitive::<TimestampMicrosecondType>().value(0))
}
