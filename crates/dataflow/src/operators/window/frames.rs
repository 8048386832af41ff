//! Window functions whose time or space grows with the square of a partition's rows.
//!
//! A whole partition, or a block of one, is computed in a call that nothing can interrupt, so one that
//! would exhaust the node is refused beforehand. That depends on its rows alone, so the view heals
//! when it shrinks.

use arrow::array::{AsArray, RecordBatch};
use datafusion::common::ScalarValue::{self, Int64, UInt64};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition,
};
use tidemark_base::{Code, Result};
use tidemark_sql::repeats::Run;

use super::Computed;
use crate::position_of;

/// How many rows all of a partition's frames may have, if each is aggregated anew.
const MAX_FRAME_ROWS: usize = 1 << 33;
const MAX_TEXT_BYTES: usize = 256 << 20;

#[derive(Clone, Debug)]
pub(super) struct Frames {
    /// The most rows in one frame, if it is counted in rows from the current one.
    span: Option<usize>,
    /// Each frame is aggregated anew, and it is known how many rows that takes.
    is_recomputed: bool,
    concatenates: bool,
    /// The arguments that go into a result which is text.
    texts: Vec<Expr>,
    /// The default of a `lag` or `lead`, and how many rows may get it.
    default: Option<(ScalarValue, usize)>,
}

impl Frames {
    pub fn of(call: &WindowFunction, gives_text: bool) -> Self {
        use WindowFrameBound::*;
        let frame = &call.params.window_frame;
        let reach = |bound: &WindowFrameBound| match bound {
            CurrentRow => Some(0),
            Preceding(UInt64(rows)) | Following(UInt64(rows)) => usize::try_from((*rows)?).ok(),
            _ => None,
        };
        let reaches = reach(&frame.start_bound).zip(reach(&frame.end_bound));
        let span = reaches.filter(|_| frame.units == WindowFrameUnits::Rows);
        let span = span.map(|(back, on)| back.saturating_add(on).saturating_add(1));
        let is_recomputed = matches!(&call.fun, WindowFunctionDefinition::AggregateUDF(function)
            if tidemark_sql::is_recomputed(function));
        // These copy each value once.
        let shifts = matches!(call.fun.name(), "lag" | "lead");
        let default = match &call.params.args[..] {
            [_, Expr::Literal(Int64(Some(by)), _), Expr::Literal(value, _)] if shifts => {
                Some((value.clone(), by.unsigned_abs() as usize))
            }
            _ => None,
        };
        Self {
            default,
            span,
            is_recomputed: is_recomputed && (span.is_some() || frame.end_bound.is_unbounded()),
            concatenates: call.fun.name() == "string_agg",
            texts: if gives_text && !shifts { call.params.args.clone() } else { Vec::new() },
        }
    }

    /// Whether a [check](Self::check) of a few rows can fail.
    pub fn limits_text(&self) -> bool {
        !self.texts.is_empty()
    }

    pub fn tally_default(&self, rows: usize) -> Computed<()> {
        self.default.iter().try_for_each(|(value, most)| Run::default().add(value, rows.min(*most)))
    }

    pub fn check(&self, partition: &RecordBatch) -> Result<()> {
        let rows = partition.num_rows();
        let span = self.span.unwrap_or(rows).min(rows);
        let (mut total_bytes, mut longest_bytes) = (0, 0);
        for text in &self.texts {
            let constant = text.as_literal().and_then(|it| it.try_as_str()).flatten().map(str::len);
            let column =
                position_of(text).and_then(|it| partition.column(it).as_string_opt::<i32>());
            let lengths = column.into_iter().flat_map(|column| column.offsets().lengths());
            for bytes in lengths.chain(std::iter::repeat_n(constant.unwrap_or(0), rows)) {
                (total_bytes, longest_bytes) = (total_bytes + bytes, longest_bytes.max(bytes));
            }
        }
        let each_bytes = if self.concatenates { total_bytes } else { longest_bytes };
        let made_bytes = rows.saturating_mul(each_bytes).min(span.saturating_mul(total_bytes));
        let excess = if made_bytes > MAX_TEXT_BYTES + total_bytes {
            format!("could make over {} MiB of text", MAX_TEXT_BYTES >> 20)
        } else if self.is_recomputed && rows * span > MAX_FRAME_ROWS {
            format!("would aggregate over {MAX_FRAME_ROWS} rows")
        } else {
            return Ok(());
        };
        Err(Code::LIMIT_EXCEEDED.error(format!("a window function {excess} for one partition")))
    }
}
