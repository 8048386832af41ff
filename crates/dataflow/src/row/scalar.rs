//! Expressions over positional columns, whose failures belong to single rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::utils::{split_binary, split_binary_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, binary_expr};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use tidemark_base::{Error, Result, Timestamp, env};
use tidemark_sql::batch::{batch_of, can_be_long, constant_bytes};

use crate::row::batch::joined;
use crate::row::bucket::Bucket;
use crate::row::choice::Choice;
use crate::row::comparison::Comparison;
use crate::row::limits::LONG_VALUE_BYTES;

/// A longer chain of AND or OR is evaluated as a balanced tree.
const MAX_CHAIN: usize = 64;

/// The input's column at this position.
pub fn col(position: usize) -> Expr {
    Expr::Column(Column::new_unqualified(format!("c{position}")))
}

/// The position of the column that `expr` is, if it is nothing more.
pub fn position_of(expr: &Expr) -> Option<usize> {
    expr.try_as_col().and_then(position)
}

fn position(column: &Column) -> Option<usize> {
    column.name.strip_prefix('c')?.parse().ok()
}

/// The positions of the columns that `exprs` read, ascending.
pub fn columns_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<usize> {
    let columns = exprs.into_iter().flat_map(Expr::column_refs);
    let mut positions: Vec<usize> = columns.filter_map(position).collect();
    positions.sort_unstable();
    positions.dedup();
    positions
}

/// The schema that [`col`] refers to. Every column may be NULL.
pub fn schema_of(types: &[DataType]) -> DFSchema {
    schema_at(types, 0..types.len())
}

/// The same for only some distinct positions. A shared aggregate has hundreds.
pub(crate) fn schema_at(
    types: &[DataType],
    positions: impl IntoIterator<Item = usize>,
) -> DFSchema {
    let field = |i: usize| Field::new(format!("c{i}"), types[i].clone(), true);
    let schema = Schema::new(positions.into_iter().map(field).collect::<Vec<_>>());
    DFSchema::try_from(schema).expect("the names differ")
}

/// A compiled expression.
#[derive(Clone, Debug)]
pub struct Scalar {
    physical: Arc<dyn PhysicalExpr>,
    /// The input columns that it reads, and their schema.
    reads: Vec<usize>,
    schema: SchemaRef,
    data_type: DataType,
    column: Option<usize>,
    bucket: Option<Bucket>,
    comparison: Option<Comparison>,
    choice: Option<Choice>,
    handles_text: bool,
    handles_long_values: bool,
    is_lazy: bool,
    long_constant_bytes: usize,
}

/// An expression's value for each row.
#[derive(Clone, Debug)]
pub struct Evaluated {
    /// NULL where the row failed.
    pub values: ArrayRef,
    /// The rows that failed, ascending.
    pub errors: Vec<(u32, Error)>,
}

impl Scalar {
    /// Compiles an expression over columns of these types. It must not call `now()`.
    pub fn new(expr: &Expr, types: &[DataType]) -> Result<Self> {
        Self::at(expr, types, Timestamp(0))
    }

    /// Compiles an expression in which `now()` is `now`.
    pub fn at(expr: &Expr, types: &[DataType], now: Timestamp) -> Result<Self> {
        let reads = columns_of([expr]);
        if reads.last().is_some_and(|last| *last >= types.len()) {
            return Err(Error::internal("an expression reads a column that its input lacks"));
        }
        let schema = schema_at(types, reads.iter().copied());
        let physical = tidemark_sql::physical_expr(&balanced(expr)?, &schema, now)?;
        let data_type = physical.data_type(schema.as_arrow()).map_err(tidemark_sql::error)?;
        let bucket = Bucket::of(expr, types).filter(|bucket| types[bucket.column] == data_type);
        let handles_text = handles(expr, &schema, DataType::is_string);
        let handles_long_values = handles_text || handles(expr, &schema, can_be_long);
        let (schema, comparison) = (Arc::clone(schema.inner()), Comparison::of(expr, types));
        Ok(Self {
            physical,
            reads,
            schema,
            choice: Choice::of(expr, types, &data_type),
            data_type,
            column: position_of(expr),
            bucket,
            comparison,
            handles_text,
            handles_long_values,
            is_lazy: handles_text && !only_compares(expr),
            long_constant_bytes: long_constant_bytes(expr),
        })
    }

    /// The column that it is, if it is nothing more.
    pub(crate) fn column(&self) -> Option<usize> {
        self.column
    }

    /// The time bucket that it is, if it is one that cannot fail.
    pub(crate) fn bucket(&self) -> Option<Bucket> {
        self.bucket.filter(|bucket| !bucket.can_fail())
    }

    /// Whether it is a column, a time bucket or a plain comparison, which cost next to nothing.
    pub(crate) fn is_trivial(&self) -> bool {
        self.column.is_some() || self.bucket.is_some() || self.comparison.is_some()
    }

    /// Whether what it makes must be measured, a few rows at a time.
    pub(crate) fn handles_long_values(&self) -> bool {
        self.handles_long_values
    }

    /// Whether every row takes little time. One value of text can take any. A cohort's tasks follow
    /// from this, so every release must say the same.
    pub(crate) fn is_quick(&self) -> bool {
        self.is_trivial() || !self.handles_text
    }

    /// Whether one row can take any time and space, so that it is evaluated for no row in vain.
    pub(crate) fn is_lazy(&self) -> bool {
        self.is_lazy
    }

    /// Its size, if it is nothing but a long constant, and otherwise zero.
    pub(crate) fn long_constant_bytes(&self) -> usize {
        self.long_constant_bytes
    }

    pub fn data_type(&self) -> &DataType {
        &self.data_type
    }

    /// The positions of the columns that it reads. The others may be anything.
    pub fn reads(&self) -> &[usize] {
        &self.reads
    }

    /// Evaluates every row. One that fails does not disturb the others.
    pub fn evaluate(&self, columns: &[ArrayRef], rows: usize) -> Evaluated {
        self.evaluate_by(rows, &mut |start, rows| self.try_evaluate(columns, start, rows))
    }

    /// As [`Self::evaluate`], with something else in the place of [`Self::try_evaluate`].
    pub(crate) fn evaluate_by(&self, rows: usize, attempt: &mut Attempt) -> Evaluated {
        let (mut parts, mut errors) = (Vec::new(), Vec::new());
        self.bisect((0, rows), attempt, &mut parts, &mut errors);
        Evaluated { values: joined(&parts), errors }
    }

    /// Evaluates a range of rows, or fails if any of them does.
    pub fn try_evaluate(
        &self,
        columns: &[ArrayRef],
        start: usize,
        rows: usize,
    ) -> Result<ArrayRef> {
        if rows == 0 {
            return Ok(new_null_array(&self.data_type, 0));
        }
        let part = |column: usize| match &columns[column] {
            whole if whole.len() == rows => Arc::clone(whole),
            longer => longer.slice(start, rows),
        };
        if let Some(column) = self.column.filter(|&c| *columns[c].data_type() == self.data_type) {
            return Ok(part(column));
        }
        if let Some(bucket) = self.bucket {
            return bucket.try_starts(&part(bucket.column));
        }
        if let Some(comparison) = &self.comparison {
            return Ok(comparison.evaluate(&part(comparison.column)));
        }
        if let Some(choice) = &self.choice {
            return Ok(choice.evaluate(part));
        }
        let columns = self.reads.iter().map(|&column| part(column)).collect();
        let batch = batch_of(&self.schema, columns, rows)?;
        // A kernel that panics must fail its rows, and not every attempt at the epoch.
        let values = env::contain(|| {
            let values = self.physical.evaluate(&batch).and_then(|values| values.into_array(rows));
            values.map_err(tidemark_sql::error)
        });
        match values? {
            values if *values.data_type() == self.data_type => Ok(values),
            values => arrow::compute::cast(&values, &self.data_type).map_err(Error::internal),
        }
    }

    /// Kernels fail whole batches, so the rows at fault are found by halving.
    fn bisect(
        &self,
        (start, rows): (usize, usize),
        attempt: &mut Attempt,
        parts: &mut Vec<ArrayRef>,
        errors: &mut Vec<(u32, Error)>,
    ) {
        match attempt(start, rows) {
            Ok(values) => parts.push(values),
            Err(error) if rows == 1 => {
                errors.push((start as u32, error));
                parts.push(new_null_array(&self.data_type, 1));
            }
            Err(_) => {
                self.bisect((start, rows / 2), attempt, parts, errors);
                self.bisect((start + rows / 2, rows - rows / 2), attempt, parts, errors);
            }
        }
    }
}

/// Evaluates so many rows from a start, or fails if any of them does.
type Attempt<'a> = dyn FnMut(usize, usize) -> Result<ArrayRef> + 'a;

/// The same operands in the same order, with each long chain of AND or OR as a balanced tree.
/// DataFusion finds an operator's type anew for each batch, from all that is below it.
fn balanced(expr: &Expr) -> Result<Expr> {
    let balance = |part: Expr| match &part {
        Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. })
            if split_binary(&part, *op).len() > MAX_CHAIN =>
        {
            let op = *op;
            let operands = split_binary_owned(part, op).into_iter();
            let tree = operands.tree_reduce(|left, right| binary_expr(left, op, right));
            Ok(Transformed::yes(tree.expect("a chain has operands")))
        }
        _ => Ok(Transformed::no(part)),
    };
    Ok(expr.clone().transform_down(balance).map_err(tidemark_sql::error)?.data)
}

/// Whether some part of an expression, other than a short constant, has such a type.
fn handles(expr: &Expr, schema: &DFSchema, is_such: fn(&DataType) -> bool) -> bool {
    let is_text = |part: &Expr| {
        Ok(match part {
            Expr::Literal(value, _) => long_constant_bytes(part) > 0 && is_such(&value.data_type()),
            // Asking for each link's type in a chain would take quadratic time.
            Expr::BinaryExpr(binary) => binary.op == Operator::StringConcat,
            _ => is_such(&part.get_type(schema)?),
        })
    };
    expr.exists(is_text).unwrap_or(true)
}

fn long_constant_bytes(expr: &Expr) -> usize {
    expr.as_literal().map(constant_bytes).filter(|&bytes| bytes >= LONG_VALUE_BYTES).unwrap_or(0)
}

impl Evaluated {
    /// The rows for which a condition is true: not false, NULL or failed.
    pub fn truths(&self) -> BooleanBuffer {
        let Some(values) = self.values.as_boolean_opt() else {
            return BooleanBuffer::new_unset(self.values.len());
        };
        values.nulls().map_or_else(|| values.values().clone(), |n| n.inner() & values.values())
    }
}

/// Whether an expression does no more than compare columns and constants.
pub(crate) fn only_compares(expr: &Expr) -> bool {
    use datafusion::logical_expr::Operator::*;
    match expr {
        Expr::Column(_) | Expr::Literal(..) => true,
        Expr::Not(inner) | Expr::IsNull(inner) | Expr::IsNotNull(inner) => only_compares(inner),
        Expr::InList(list) => only_compares(&list.expr) && list.list.iter().all(only_compares),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or)
                && only_compares(left)
                && only_compares(right)
        }
        _ => false,
    }
}
