//! Reading arguments that are arrays or documents, and making arrays, a row at a time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, NullBufferBuilder, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Int32Type};
use datafusion::logical_expr::ColumnarValue;
use tidemark_base::{Code, Error, Result, stop};

use super::{Args, sort_key};
use crate::batch::columns_bytes;
use crate::error;
use crate::memory::{Allowance, TextColumn};
use crate::value::{array, json};

/// The most that the arrays of one batch may take.
const MAX_BYTES: usize = 1 << 30;
/// Memory is reserved for so many elements at a time.
const STEP_ELEMENTS: usize = 4096;

/// An argument. A constant is not repeated for each row.
pub(super) struct Operand {
    /// The rows' values. Of arrays these are the elements, and of documents the texts.
    pub values: ArrayRef,
    whole: ArrayRef,
    is_constant: bool,
}

impl Operand {
    /// The index of a row's value.
    pub fn at(&self, row: usize) -> usize {
        if self.is_constant { 0 } else { row }
    }

    pub fn is_constant(&self) -> bool {
        self.is_constant
    }

    pub fn data_type(&self) -> &DataType {
        self.whole.data_type()
    }

    fn present(&self, row: usize) -> Option<usize> {
        Some(self.at(row)).filter(|&at| self.whole.is_valid(at))
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.present(row).is_none()
    }

    pub fn integer(&self, row: usize) -> Option<i64> {
        self.present(row).map(|at| self.values.as_primitive::<Int32Type>().value(at).into())
    }

    pub fn boolean(&self, row: usize) -> bool {
        self.present(row).is_some_and(|at| self.values.as_boolean().value(at))
    }

    pub fn text(&self, row: usize) -> Option<&str> {
        self.present(row).map(|at| self.values.as_string::<i32>().value(at))
    }

    /// Where the elements of a row's array are.
    pub fn places(&self, row: usize) -> Option<Range<usize>> {
        self.present(row).map(|at| array::places(self.whole.as_list(), at))
    }

    /// The elements of a row's array of texts.
    pub fn texts(&self, row: usize) -> Option<Vec<Option<&str>>> {
        Some(self.places(row)?.map(|at| text_at(self.values.as_string(), at)).collect())
    }
}

pub(super) fn text_at(texts: &StringArray, at: usize) -> Option<&str> {
    texts.is_valid(at).then(|| texts.value(at))
}

/// Which source an element comes from, and its place there.
pub(super) type Pick = (usize, usize);

impl Args {
    pub(super) fn operand(&self, index: usize) -> Result<Operand> {
        let (whole, is_constant) = match &self.values[index] {
            ColumnarValue::Scalar(constant) => (constant.to_array().map_err(error)?, true),
            ColumnarValue::Array(values) => (values.clone(), false),
        };
        let Some(arrays) = whole.as_list_opt::<i32>().map(|it| array::trimmed(it)) else {
            return Ok(Operand { values: whole.clone(), whole, is_constant });
        };
        Ok(Operand { values: arrays.values().clone(), whole: Arc::new(arrays), is_constant })
    }

    /// As [`Self::operand`], with documents as their texts.
    pub(super) fn textual(&self, index: usize) -> Result<Operand> {
        let mut operand = self.operand(index)?;
        if operand.values.as_struct_opt().is_some() {
            operand.values = Arc::new(json::texts(&operand.values));
        }
        Ok(operand)
    }

    pub(super) fn keys(&self, operand: &Operand) -> Result<StringArray> {
        sort_key::keys(&operand.values, self.is_for_view)
    }

    /// Has `pick` add each row's elements. It returns `None`, having added none, for a NULL.
    pub(super) fn pick_arrays(
        &self,
        sources: &[&ArrayRef],
        mut pick: impl FnMut(usize, &mut Vec<Pick>) -> Option<()>,
    ) -> Result<ArrayRef> {
        let (mut picks, mut offsets) = (Vec::new(), vec![0]);
        let (mut nulls, mut allowance) =
            (NullBufferBuilder::new(self.rows), Allowance::new(self.is_for_view));
        let bytes_of = |it: &&ArrayRef| columns_bytes(std::slice::from_ref(it)) / it.len().max(1);
        let widths: Vec<_> = sources.iter().map(bytes_of).collect();
        let (mut bytes, mut allowed_bytes) = (0, 0);
        for row in 0..self.rows {
            stop::check()?;
            let start = picks.len();
            nulls.append(pick(row, &mut picks).is_some());
            bytes +=
                picks[start..].iter().map(|it| size_of::<Pick>() + widths[it.0]).sum::<usize>();
            if bytes > MAX_BYTES {
                return Err(Code::LIMIT_EXCEEDED.error("the arrays of one batch are too large"));
            } else if bytes > allowed_bytes {
                allowance.grow(bytes + bytes / 8 - allowed_bytes)?;
                allowed_bytes = bytes + bytes / 8;
            }
            offsets.push(picks.len() as i32);
        }
        let sources: Vec<_> = sources.iter().map(|it| it.as_ref()).collect();
        let elements = arrow::compute::interleave(&sources, &picks).map_err(Error::internal)?;
        Ok(array::column(OffsetBuffer::new(offsets.into()), elements, nulls.finish()))
    }

    /// Arrays of texts, or of documents if that is the type of the `elements`.
    pub(super) fn text_arrays<T: AsRef<str>, E: IntoIterator<Item = Option<T>>>(
        &self,
        elements: &DataType,
        mut of_row: impl FnMut(usize) -> Result<Option<E>>,
    ) -> Result<ArrayRef> {
        let (mut all, mut offsets, mut nulls) =
            (Vec::new(), vec![0], NullBufferBuilder::new(self.rows));
        let mut allowance = Allowance::new(self.is_for_view);
        for row in 0..self.rows {
            stop::check()?;
            let own = of_row(row)?;
            nulls.append(own.is_some());
            for element in own.into_iter().flatten() {
                if all.len() % STEP_ELEMENTS == 0 {
                    allowance.grow(STEP_ELEMENTS * size_of::<Option<T>>())?;
                }
                all.push(element);
            }
            offsets.push(i32::try_from(all.len()).map_err(Error::internal)?);
        }
        let texts = TextColumn::build(all.len(), self.is_for_view, |at, out| {
            all[at].as_ref().map(|text| out.push(text.as_ref())).transpose()
        });
        let elements = json::column(texts?, elements);
        Ok(array::column(OffsetBuffer::new(offsets.into()), elements, nulls.finish()))
    }
}
