//! The lists of `generate_series` and `WITH ORDINALITY`.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, make_array};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{Field, IntervalMonthDayNano, ToByteSlice};
use tidemark_base::{Code, Error, Result, stop};
use tidemark_catalog::ColumnType;

use super::Args;
use super::time::shifted;
use crate::Zone;
use crate::memory::Allowance;
use crate::value::MICROS_PER_DAY;

/// The most values of one series that is made whole.
const MAX_VALUES: usize = 1_000_000;
/// Memory is reserved for so many more values at a time.
const GRANT_VALUES: usize = 1 << 16;

/// Lists of 64-bit values, whose memory stays reserved for as long as they live.
struct Lists {
    values: Vec<i64>,
    offsets: Vec<i32>,
    allowance: Allowance,
}

impl AsRef<[u8]> for Lists {
    fn as_ref(&self) -> &[u8] {
        self.values.to_byte_slice()
    }
}

impl Lists {
    fn new(args: &Args) -> Self {
        Self { values: Vec::new(), offsets: vec![0], allowance: Allowance::new(args.is_for_view) }
    }

    fn push(&mut self, value: i64) -> Result<()> {
        if self.values.len().is_multiple_of(GRANT_VALUES) {
            stop::check()?;
            self.allowance.grow(GRANT_VALUES * size_of::<i64>())?;
        }
        self.values.push(value);
        Ok(())
    }

    /// Adds `start` and what follows it, until that is beyond `end` in this direction.
    fn push_series(
        &mut self,
        (start, end): (i64, i64),
        direction: Ordering,
        next: impl Fn(i64) -> Result<Option<i64>>,
    ) -> Result<()> {
        if direction.is_eq() {
            return Err(Code::INVALID_PARAMETER.error("step size cannot equal zero"));
        }
        let (mut current, most) = (Some(start), self.values.len() + MAX_VALUES);
        while let Some(value) = current.filter(|value| value.cmp(&end) != direction) {
            if self.values.len() == most {
                let message = format!("this generate_series may have at most {MAX_VALUES} rows");
                return Err(Code::LIMIT_EXCEEDED.error(message));
            }
            self.push(value)?;
            current = next(value)?;
        }
        Ok(())
    }

    fn end_row(&mut self) -> Result<()> {
        let too_many = |_| Code::LIMIT_EXCEEDED.error("the series of one batch are too long");
        self.offsets.push(self.values.len().try_into().map_err(too_many)?);
        Ok(())
    }

    fn finish(mut self, element: ColumnType) -> Result<ArrayRef> {
        let offsets = OffsetBuffer::new(std::mem::take(&mut self.offsets).into());
        let data = arrow::array::ArrayData::builder(element.arrow()).len(self.values.len());
        let data = data.add_buffer(Buffer::from(bytes::Bytes::from_owner(self)));
        let values = make_array(data.align_buffers(true).build().map_err(Error::internal)?);
        let field = Arc::new(Field::new_list_field(element.arrow(), true));
        Ok(Arc::new(ListArray::new(field, offsets, values, None)))
    }
}

/// A series of `bigint`s or of times. Each time is a step after the one before, so a month after
/// 31 January is 28 February, and a month after that 28 March. It is empty if an argument is NULL.
pub(super) fn series(args: &Args, zone: Zone, element: ColumnType) -> Result<ArrayRef> {
    let ((starts, a), (ends, b)) = (args.values::<i64>(0)?, args.values::<i64>(1)?);
    let nulls = NullBuffer::union(a.as_ref(), b.as_ref());
    let nulls = NullBuffer::union(nulls.as_ref(), args.array(2)?.nulls());
    let build = |add: &dyn Fn(&mut Lists, usize) -> Result<()>| {
        let mut lists = Lists::new(args);
        for row in 0..args.rows {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                add(&mut lists, row)?;
            }
            lists.end_row()?;
        }
        lists.finish(element)
    };
    if element == ColumnType::BigInt {
        let (steps, _) = args.values::<i64>(2)?;
        return build(&|lists, row| {
            let next = |value: i64| Ok(value.checked_add(steps[row]));
            lists.push_series((starts[row], ends[row]), steps[row].cmp(&0), next)
        });
    }
    let (steps, _) = args.values::<IntervalMonthDayNano>(2)?;
    build(&|lists, row| {
        let step = steps[row];
        let days = i128::from(step.months) * 30 + i128::from(step.days);
        let length_us = days * i128::from(MICROS_PER_DAY) + i128::from(step.nanoseconds / 1000);
        let next = |time| shifted(time, step, zone, false).map(Some);
        lists.push_series((starts[row], ends[row]), length_us.cmp(&0), next)
    })
}

/// The numbers from 1 to the length of each row's longest list.
pub(super) fn ordinals(args: &Args) -> Result<ArrayRef> {
    let all = (0..args.values.len()).map(|at| args.array(at)).collect::<Result<Vec<_>>>()?;
    let mut lists = Lists::new(args);
    for row in 0..args.rows {
        let present = all.iter().filter(|list| list.is_valid(row));
        let longest = present.map(|list| list.as_list::<i32>().value_length(row)).max();
        (1..=longest.unwrap_or(0)).try_for_each(|number| lists.push(number.into()))?;
        lists.end_row()?;
    }
    lists.finish(ColumnType::BigInt)
}
