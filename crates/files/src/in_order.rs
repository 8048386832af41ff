//! `--clock-change in-order`: in which pass through a repeated hour each row is.
//!
//! A file runs the way that most of its steps go. Its second pass begins where its times turn against
//! that. Hourly times never turn, so there it begins when a time has had as many rows as the one before.
//! Each row is settled by those above it, and the file is refused if a later one casts doubt on that.

use anyhow::ensure;
use itertools::izip;

const ADVICE: &str = "write the times with their offsets, or say --clock-change earlier or later";

/// How a local time stands to the hour that the clocks repeat.
#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    Outside,
    Repeated,
    /// The clocks go back at this time. A reading that is stamped by its end has it in the first pass.
    End,
}

#[derive(Clone, Default)]
pub struct Order {
    /// Steps to a later time, less those to an earlier one.
    balance: i64,
    /// The directions that the file has been taken to run in: 1 is forward, and -1 newest first.
    assumed: Vec<i64>,
    before: Group,
    group: Group,
    night: Option<Night>,
}

/// Adjacent rows with one time, such as one for each meter.
#[derive(Clone, Default)]
struct Group {
    local_us: i64,
    /// From the group before, or 0.
    step_us: i64,
    rows: usize,
    /// For each pass, and each column, the sum of its values' hashes.
    sums: [Vec<u64>; 2],
    has_both_passes: bool,
}

/// Adjacent rows in a repeated hour.
#[derive(Clone, Default)]
struct Night {
    direction: i64,
    is_entered_backwards: bool,
    /// How many rows the time before it had.
    width: usize,
    has_turned: bool,
    /// Whether its rows cannot simply all be of the earlier hour.
    must_turn: bool,
}

impl Order {
    /// Whether a row has the earlier of two instants. `hour_us` is how far the clocks go back, and
    /// `cells` are the hashes of its values.
    pub fn is_earlier(
        &mut self,
        local_us: i64,
        place: Place,
        hour_us: i64,
        cells: &[u64],
    ) -> anyhow::Result<bool> {
        let is_tie = self.group.rows > 0 && local_us == self.group.local_us;
        if !is_tie {
            let step_us =
                if self.group.rows > 0 { local_us.saturating_sub(self.group.local_us) } else { 0 };
            self.balance += step_us.signum();
            self.replace_group(Group { local_us, step_us, ..Group::default() })?;
            if step_us.saturating_abs() > hour_us {
                self.leave_night(step_us)?;
            }
        }
        let ends_first_pass = self.night.as_ref().is_some_and(|it| !it.has_turned || is_tie);
        let is_earlier = match place == Place::Repeated || place == Place::End && ends_first_pass {
            true => self.follow_night(place, hour_us)?,
            false => self.leave_night(self.group.step_us).map(|()| false)?,
        };
        self.group.add(cells);
        Ok(is_earlier)
    }

    /// Fails if the file has ended without bearing out what was assumed.
    pub fn finish(&mut self) -> anyhow::Result<()> {
        self.replace_group(Group::default())?;
        self.leave_night(0)?;
        ensure!(
            self.assumed.iter().all(|direction| direction * self.balance >= 0),
            "the rows above a repeated hour do not show which way the file runs; {ADVICE}"
        );
        Ok(())
    }

    fn follow_night(&mut self, place: Place, hour_us: i64) -> anyhow::Result<bool> {
        let (group, is_first) = (&mut self.group, self.night.is_none());
        let night = self.night.get_or_insert_with(|| {
            let direction = if self.balance < 0 { -1 } else { 1 };
            let is_entered_backwards = group.step_us.signum() == -direction;
            Night {
                direction,
                is_entered_backwards,
                width: self.before.rows.max(1),
                ..Night::default()
            }
        });
        let is_hourly = group.step_us % hour_us == 0;
        let goes_back = !is_first && group.rows == 0 && group.step_us.signum() == -night.direction;
        let is_full = is_hourly && group.rows > 0 && group.rows % night.width == 0;
        let is_over = !is_first && self.before.has_both_passes;
        ensure!(
            !(is_over || goes_back && is_hourly || (goes_back || is_full) && night.has_turned),
            "the times do not go through the repeated hour just twice; {ADVICE}"
        );
        group.has_both_passes |= is_full;
        night.has_turned |= goes_back || is_full;
        night.must_turn |= night.direction < 0 || place == Place::End || group.rows >= night.width;
        Ok(night.has_turned == (night.direction < 0))
    }

    /// `step_us` is 0 at the file's end, where the second pass may be yet to come.
    fn leave_night(&mut self, step_us: i64) -> anyhow::Result<()> {
        let Some(night) = self.night.take() else { return Ok(()) };
        if !self.assumed.contains(&night.direction) {
            self.assumed.push(night.direction);
        }
        ensure!(
            night.has_turned || !night.must_turn && step_us == 0,
            "the times go through a repeated hour only once, which does not show which it is; {ADVICE}"
        );
        ensure!(
            !night.is_entered_backwards || step_us.signum() != -night.direction,
            "the times around a repeated hour run against the rest of the file; {ADVICE}"
        );
        Ok(())
    }

    /// A column that has each value of the time before twice names the meters. Each pass must have all.
    fn replace_group(&mut self, next: Group) -> anyhow::Result<()> {
        let [first, second] = &self.group.sums;
        let is_uneven =
            izip!(&self.before.sums[0], first, second).any(|(before, first, second)| {
                first != second && first.wrapping_add(*second) == before.wrapping_mul(2)
            });
        let is_short = self.night.as_ref().is_some_and(|it| self.group.rows < 2 * it.width);
        self.before = std::mem::replace(&mut self.group, next);
        ensure!(
            !(self.before.has_both_passes && (is_uneven || is_short)),
            "the rows of a repeated time are not twice those of the hour before, in turn; {ADVICE}"
        );
        Ok(())
    }
}

impl Group {
    fn add(&mut self, cells: &[u64]) {
        self.rows += 1;
        let sums = &mut self.sums[usize::from(self.has_both_passes)];
        sums.resize(cells.len(), 0);
        sums.iter_mut().zip(cells).for_each(|(sum, cell)| *sum = sum.wrapping_add(*cell));
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// Rows are times such as `230`, with a letter for their meter. The clocks go back at `300`.
    /// Gives them again, with `<` behind those that have the earlier instant.
    fn settle(rows: &str) -> anyhow::Result<String> {
        let (mut order, mut settled) = (Order::default(), Vec::new());
        for row in rows.replace('<', "").split(' ') {
            let (time, meter) = row.split_at(3);
            let time = time.parse()?;
            let place = match time {
                200..300 => Place::Repeated,
                300 => Place::End,
                _ => Place::Outside,
            };
            let is_earlier = order.is_earlier(time, place, 100, &[xxh3_64(meter.as_bytes())])?;
            settled.push(format!("{row}{}", if is_earlier { "<" } else { "" }));
        }
        order.finish().map(|()| settled.join(" "))
    }

    #[test]
    fn each_row_gets_the_pass_that_it_was_written_in() {
        for rows in [
            "100 200< 200 300",
            "200< 200",
            "400 300 200 200< 100",
            "300 230 200 230< 200< 130",
            // A file that is still growing, and a log of rare events.
            "130 200< 230<",
            "117 210< 210< 240< 205 412",
            // Stamped by their ends.
            "130 200< 230< 300< 230 300 330",
            "330 300 230 300< 230< 200< 130",
            "100 200< 300< 300 400",
            // Several meters, by time and by meter.
            "130a 130b 200a< 200b< 230a< 230b< 200a 200b 230b 230a 300a 300b",
            "130a 200a< 200b< 230a< 230b< 200a 200b 230a 300a",
            "100a 100b 200a< 200b< 200b 200a 300a 300b",
            "300a 300b 200a 200b 200a< 200b< 100a 100b",
            "200a< 200a 300a 200b< 200b 300b",
            "300a 200a 200a< 100a 300b 200b 200b< 100b",
        ] {
            assert_eq!(settle(rows).unwrap(), rows);
        }
    }

    #[test]
    fn an_order_that_does_not_show_the_passes_is_refused() {
        for rows in [
            "200 200 200",
            "200 230 200 230 200",
            "200 200 100",
            "300 200 100",
            "100 200 400",
            "030 130 230 330",
            "100a 200a 100b 200b 200b 300b",
            "130 200 230 300 330",
            "100 200 200 230 230 300",
            "130 200 200 230 230 330",
            "100a 100b 200a 200a 200b 200b 300a 300b",
            "100a 100b 200a 200a 200b 300a 300b",
            "000 010 020 030 300 200 200 100 110 120",
        ] {
            assert!(settle(rows).is_err(), "{rows}");
        }
    }
}
