//! The memory of expressions: compiled patterns, and results that are wider than usual.
//!
//! A query fails with `53200` when the budget is spent. A view's rows must fail alike each time they
//! are evaluated, so a view is refused only [where its rows can wait](drawing_on), and is otherwise
//! only charged. Its fixed limits are met by halving its batches.

use std::cell::RefCell;
use std::sync::{Arc, OnceLock};

use arrow::array::{
    Array, ArrayData, ArrayRef, NullBufferBuilder, StringArray, UInt32Array, make_array,
};
use arrow::buffer::{Buffer, OffsetBuffer};
use arrow::compute::take;
use datafusion::common::ScalarValue;
use tidemark_base::{Budget, Code, Error, Reservation, Result, stop};

use crate::batch::{can_be_long, constant_bytes, value_bytes};

/// The longest text that a function makes, and the most that it makes for one batch of a view.
const MAX_TEXT_BYTES: usize = 64 << 20;
/// A batch's column may be this large without a reservation, as the operators expect of any.
const ORDINARY_BYTES: usize = 4 << 20;
/// What takes a view's wide result may copy it without asking.
const LOANED_COPIES: usize = 2;

static BUDGET: OnceLock<Budget> = OnceLock::new();

/// Sets the budget of this process's expressions, once. Until then they have only the fixed limits.
pub fn limit_expressions(budget: Budget) {
    BUDGET.get_or_init(|| budget);
}

thread_local! {
    static LOAN: RefCell<Option<Loan>> = const { RefCell::new(None) };
}

/// What one evaluation of a view's expression has asked of a budget.
struct Loan {
    budget: Budget,
    asked_bytes: usize,
    was_refused: bool,
}

/// Calls `evaluate`, whose wide results reserve from `budget`. If they are refused its outcome
/// means nothing, and the error is how many bytes they had asked for by then.
pub fn drawing_on<T>(budget: &Budget, evaluate: impl FnOnce() -> T) -> Result<T, usize> {
    LOAN.set(Some(Loan { budget: budget.clone(), asked_bytes: 0, was_refused: false }));
    let outcome = evaluate();
    LOAN.take().filter(|loan| loan.was_refused).map_or(Ok(outcome), |loan| Err(loan.asked_bytes))
}

/// The bytes that one result or pattern may take.
#[derive(Debug)]
pub(crate) struct Allowance {
    bytes: usize,
    is_for_view: bool,
    reservation: Option<Reservation>,
}

impl Allowance {
    pub(crate) fn new(is_for_view: bool) -> Self {
        Self { bytes: 0, is_for_view, reservation: None }
    }

    pub(crate) fn grow(&mut self, more_bytes: usize) -> Result<()> {
        let bytes = self.bytes + more_bytes;
        if let Some(budget) = BUDGET.get().filter(|_| bytes > ORDINARY_BYTES) {
            let reservation = self.reservation.get_or_insert_with(|| budget.charge(0));
            match self.is_for_view {
                true => reservation.resize(bytes),
                false => reservation.try_grow(bytes - reservation.bytes())?,
            }
        }
        self.bytes = bytes;
        Ok(())
    }

    /// As [`Self::grow`], for what does not outlive its batch.
    fn grow_result(&mut self, more_bytes: usize) -> Result<()> {
        let bytes = self.bytes + more_bytes;
        LOAN.with_borrow_mut(|loan| {
            let Some(loan) = loan.as_mut().filter(|_| bytes > ORDINARY_BYTES) else {
                return self.grow(more_bytes);
            };
            let reservation = self.reservation.get_or_insert_with(|| loan.budget.charge(0));
            let lacking_bytes = bytes * LOANED_COPIES - reservation.bytes();
            loan.asked_bytes += lacking_bytes;
            reservation.try_grow(lacking_bytes).inspect_err(|_| loan.was_refused = true)?;
            self.bytes = bytes;
            Ok(())
        })
    }
}

/// A constant for each of so many rows.
pub(crate) fn repeated(value: &ScalarValue, rows: usize, is_for_view: bool) -> Result<ArrayRef> {
    let copied_bytes = constant_bytes(value).saturating_mul(rows.saturating_sub(1));
    copying(copied_bytes, is_for_view, || value.to_array_of_size(rows).map_err(crate::error))
}

/// The values at some places, which may repeat.
pub(crate) fn taken(
    values: &ArrayRef,
    places: &UInt32Array,
    is_for_view: bool,
) -> Result<ArrayRef> {
    let sizes = places.iter().skip(1).flatten().map(|at| value_bytes(values, at as usize));
    let copied_bytes = if can_be_long(values.data_type()) { sizes.sum() } else { 0 };
    copying(copied_bytes, is_for_view, || take(values, places, None).map_err(Error::internal))
}

/// Makes a column, with its bytes reserved first and for as long as they live. Those of its first row
/// are not counted, so that one row never fails.
fn copying(
    copied_bytes: usize,
    is_for_view: bool,
    make: impl FnOnce() -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    if is_for_view && copied_bytes > MAX_TEXT_BYTES {
        return Err(too_large());
    }
    let mut allowance = Allowance::new(is_for_view);
    allowance.grow_result(copied_bytes)?;
    if copied_bytes > i32::MAX as usize - MAX_TEXT_BYTES {
        return Err(too_large());
    }
    let column = make()?;
    let Some(mut reservation) = allowance.reservation else { return Ok(column) };
    reservation.resize(copied_bytes);
    holding(column.to_data(), &Arc::new(reservation)).map(make_array)
}

/// The same values, each of whose buffers keeps a reservation alive.
fn holding(data: ArrayData, reservation: &Arc<Reservation>) -> Result<ArrayData> {
    struct Held {
        buffer: Buffer,
        _reservation: Arc<Reservation>,
    }
    impl AsRef<[u8]> for Held {
        fn as_ref(&self) -> &[u8] {
            &self.buffer
        }
    }
    let held = |buffer: &Buffer| Held { buffer: buffer.clone(), _reservation: reservation.clone() };
    let buffers = data.buffers().iter().map(|it| bytes::Bytes::from_owner(held(it)).into());
    let parts = data.child_data().iter().map(|part| holding(part.clone(), reservation));
    let (buffers, parts) = (buffers.collect(), parts.collect::<Result<_>>()?);
    data.into_builder().buffers(buffers).child_data(parts).build().map_err(Error::internal)
}

fn too_large() -> Error {
    Code::LIMIT_EXCEEDED.error("requested length too large")
}

/// A column of text that reserves its bytes first, and keeps them reserved for as long as it lives.
pub(crate) struct TextColumn {
    bytes: Vec<u8>,
    allowance: Allowance,
    row_start: usize,
}

impl AsRef<[u8]> for TextColumn {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl TextColumn {
    /// Has `write` append each row's text. It returns `None`, having appended nothing, for a NULL.
    pub(crate) fn build(
        rows: usize,
        is_for_view: bool,
        mut write: impl FnMut(usize, &mut Self) -> Result<Option<()>>,
    ) -> Result<ArrayRef> {
        let mut column =
            Self { bytes: Vec::new(), allowance: Allowance::new(is_for_view), row_start: 0 };
        let (mut offsets, mut nulls) = (Vec::with_capacity(rows + 1), NullBufferBuilder::new(rows));
        offsets.push(0);
        for row in 0..rows {
            stop::check()?;
            nulls.append(write(row, &mut column)?.is_some());
            column.row_start = column.bytes.len();
            offsets.push(column.row_start as i32);
        }
        column.bytes.shrink_to_fit();
        let bytes = match &mut column.allowance.reservation {
            None => Buffer::from_vec(column.bytes),
            Some(reservation) => {
                reservation.resize(column.bytes.len());
                bytes::Bytes::from_owner(column).into()
            }
        };
        let texts = StringArray::try_new(OffsetBuffer::new(offsets.into()), bytes, nulls.finish());
        Ok(Arc::new(texts.map_err(Error::internal)?))
    }

    #[inline]
    pub(crate) fn push(&mut self, text: &str) -> Result<()> {
        self.make_room(text.len())?;
        self.bytes.extend_from_slice(text.as_bytes());
        Ok(())
    }

    pub(crate) fn push_times(&mut self, text: &str, count: usize) -> Result<()> {
        let (start, length) = (self.bytes.len(), text.len().saturating_mul(count));
        self.make_room(length)?;
        self.bytes.extend_from_slice(&text.as_bytes()[..text.len().min(length)]);
        while let written = self.bytes.len() - start
            && written < length
        {
            self.bytes.extend_from_within(start..start + written.min(length - written));
        }
        Ok(())
    }

    #[inline]
    fn make_room(&mut self, more_bytes: usize) -> Result<()> {
        let needed = self.bytes.len().saturating_add(more_bytes);
        let limit = match self.allowance.is_for_view {
            true => MAX_TEXT_BYTES,
            false => (self.row_start + MAX_TEXT_BYTES).min(i32::MAX as usize),
        };
        match needed {
            _ if needed > limit => Err(too_large()),
            _ if needed > self.allowance.bytes => self.grow_to(needed),
            _ => Ok(()),
        }
    }

    fn grow_to(&mut self, needed: usize) -> Result<()> {
        let had = self.allowance.bytes;
        let capacity = needed.max((2 * had).min(ORDINARY_BYTES)).max(had + had / 8);
        self.allowance.grow_result(capacity - had)?;
        self.bytes.reserve_exact(capacity - self.bytes.len());
        Ok(())
    }
}
