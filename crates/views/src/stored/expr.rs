//! The expressions of a stored graph. Constants and types are in Arrow's IPC format, which its
//! specification keeps readable. DataFusion promises that for no encoding of its own.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::DataType;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::{
    AggregateFunction, AggregateFunctionParams, InList, ScalarFunction, WindowFunction,
    WindowFunctionParams,
};
use datafusion::logical_expr::{
    Between, BinaryExpr, Case, Expr, Like, Operator, ScalarUDF, SortExpr, WindowFrame,
    WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, binary_expr, cast, lit, try_cast,
};
use serde::{Deserialize, Serialize};
use tidemark_base::{Error, Map, Result};
use tidemark_sql::marked;

use super::functions::{StoredFunction, StoredSetFunction};
use super::{Exprs, listed, malformed, place_in};
use crate::Rules;
use crate::deferred::FailureOf;
use crate::draft::intern;
use crate::expr::{as_column, col};
use crate::only_row::ONLY_ROW;

// Each of these is stored as its place in its list, so new ones go last.
const OPERATORS: [Operator; 25] = {
    use Operator::*;
    [
        Eq,
        NotEq,
        Lt,
        LtEq,
        Gt,
        GtEq,
        Plus,
        Minus,
        Multiply,
        Divide,
        Modulo,
        And,
        Or,
        IsDistinctFrom,
        IsNotDistinctFrom,
        RegexMatch,
        RegexIMatch,
        RegexNotMatch,
        RegexNotIMatch,
        BitwiseAnd,
        BitwiseOr,
        BitwiseXor,
        BitwiseShiftRight,
        BitwiseShiftLeft,
        StringConcat,
    ]
};
const UNARY: [fn(Box<Expr>) -> Expr; 10] = [
    Expr::Not,
    Expr::Negative,
    Expr::IsNull,
    Expr::IsNotNull,
    Expr::IsTrue,
    Expr::IsNotTrue,
    Expr::IsFalse,
    Expr::IsNotFalse,
    Expr::IsUnknown,
    Expr::IsNotUnknown,
];
const UNITS: [WindowFrameUnits; 3] =
    [WindowFrameUnits::Rows, WindowFrameUnits::Range, WindowFrameUnits::Groups];

/// The place of a value among a graph's constants. A type is stored as its NULL.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Constant(usize);

type Operand = Box<StoredExpr>;
/// Each key, whether it ascends, and whether its NULLs come first.
type Sorts = Vec<(StoredExpr, bool, bool)>;

#[derive(Serialize, Deserialize)]
pub(super) enum StoredExpr {
    Column(usize),
    Literal(Constant),
    Unary(usize, Operand),
    Binary(usize, Operand, Operand),
    Like { text: Operand, pattern: Operand, escape: Option<char>, negated: bool, any_case: bool },
    Between { value: Operand, low: Operand, high: Operand, negated: bool },
    In { value: Operand, list: Exprs, negated: bool },
    Case { value: Option<Operand>, branches: Vec<(Operand, Operand)>, otherwise: Option<Operand> },
    Cast { value: Operand, to: Constant, or_null: bool },
    Call(StoredFunction, Exprs),
    FailureOf { body: Operand, types: Vec<Constant>, arguments: Exprs },
    Aggregate(Box<SetCall>),
    Window(Box<SetCall>, Frame),
}

#[derive(Serialize, Deserialize)]
pub(super) struct SetCall {
    function: StoredSetFunction,
    arguments: Exprs,
    is_distinct: bool,
    filter: Option<Operand>,
    order: Sorts,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Frame {
    units: usize,
    bounds: [Bound; 2],
}

#[derive(Serialize, Deserialize)]
enum Bound {
    Preceding(Constant),
    CurrentRow,
    Following(Constant),
}

/// Encodes arrays of one length.
pub(super) fn write_arrays(arrays: Vec<ArrayRef>) -> Result<Bytes> {
    let write = || {
        let batch = RecordBatch::try_from_iter(arrays.into_iter().map(|array| ("", array)))?;
        let options = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
        let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options)?;
        writer.write(&batch)?;
        writer.into_inner()
    };
    write().map(Bytes::from).map_err(Error::internal)
}

pub(super) fn read_arrays(bytes: &[u8]) -> Result<Vec<ArrayRef>> {
    let batch = StreamReader::try_new(bytes, None).ok().and_then(|mut reader| reader.next()?.ok());
    Ok(batch.ok_or_else(malformed)?.columns().to_vec())
}

#[derive(Default)]
pub(super) struct Writer {
    constants: Vec<ScalarValue>,
    /// Values of two types can be equal.
    places: Map<(DataType, ScalarValue), Constant>,
    only_rows: Vec<Arc<ScalarUDF>>,
}

impl Writer {
    /// The constants of all that was written.
    pub fn finish(mut self) -> Result<Bytes> {
        // A batch needs a column.
        self.constant(&ScalarValue::Null);
        let arrays = self.constants.iter().map(ScalarValue::to_array).collect::<Result<_, _>>();
        write_arrays(arrays.map_err(tidemark_sql::error)?)
    }

    fn constant(&mut self, value: &ScalarValue) -> Constant {
        *self.places.entry((value.data_type(), value.clone())).or_insert_with(|| {
            self.constants.push(value.clone());
            Constant(self.constants.len() - 1)
        })
    }

    pub fn data_type(&mut self, data_type: &DataType) -> Result<Constant> {
        Ok(self.constant(&ScalarValue::try_new_null(data_type).map_err(tidemark_sql::error)?))
    }

    pub fn exprs(&mut self, exprs: &[Expr]) -> Result<Exprs> {
        exprs.iter().map(|expr| self.expr(expr)).collect()
    }

    fn operand(&mut self, expr: &Expr) -> Result<Operand> {
        self.expr(expr).map(Box::new)
    }

    fn optional(&mut self, expr: &Option<Box<Expr>>) -> Result<Option<Operand>> {
        expr.as_deref().map(|expr| self.operand(expr)).transpose()
    }

    pub fn expr(&mut self, expr: &Expr) -> Result<StoredExpr> {
        let unknown = || Error::internal(format!("{expr} has no stored form"));
        Ok(match expr {
            Expr::Column(_) => StoredExpr::Column(as_column(expr).ok_or_else(unknown)?),
            Expr::Literal(value, _) => StoredExpr::Literal(self.constant(value)),
            Expr::Not(operand)
            | Expr::Negative(operand)
            | Expr::IsNull(operand)
            | Expr::IsNotNull(operand)
            | Expr::IsTrue(operand)
            | Expr::IsNotTrue(operand)
            | Expr::IsFalse(operand)
            | Expr::IsNotFalse(operand)
            | Expr::IsUnknown(operand)
            | Expr::IsNotUnknown(operand) => {
                let kinds = UNARY.map(|make| std::mem::discriminant(&make(Box::default())));
                let kind = place_in(&kinds, &std::mem::discriminant(expr))?;
                StoredExpr::Unary(kind, self.operand(operand)?)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let operator = place_in(&OPERATORS, op)?;
                StoredExpr::Binary(operator, self.operand(left)?, self.operand(right)?)
            }
            Expr::Like(Like { negated, expr, pattern, escape_char, case_insensitive }) => {
                let (text, pattern) = (self.operand(expr)?, self.operand(pattern)?);
                let (escape, negated, any_case) = (*escape_char, *negated, *case_insensitive);
                StoredExpr::Like { text, pattern, escape, negated, any_case }
            }
            Expr::Between(Between { expr, negated, low, high }) => {
                let (low, high) = (self.operand(low)?, self.operand(high)?);
                StoredExpr::Between { value: self.operand(expr)?, low, high, negated: *negated }
            }
            Expr::InList(InList { expr, list, negated }) => {
                let (value, list) = (self.operand(expr)?, self.exprs(list)?);
                StoredExpr::In { value, list, negated: *negated }
            }
            Expr::Case(case) => self.case(case)?,
            Expr::Cast(cast) => self.cast(&cast.expr, cast.field.data_type(), false)?,
            Expr::TryCast(cast) => self.cast(&cast.expr, cast.field.data_type(), true)?,
            Expr::ScalarFunction(call) => self.scalar_call(call)?,
            Expr::AggregateFunction(AggregateFunction { func, params }) => {
                let AggregateFunctionParams { args, distinct, filter, order_by, null_treatment } =
                    params;
                if null_treatment.is_some() {
                    return Err(unknown());
                }
                let function = Arc::clone(func).into();
                StoredExpr::Aggregate(self.set_call(&function, args, *distinct, filter, order_by)?)
            }
            Expr::WindowFunction(call) => {
                let WindowFunctionParams { args, distinct, filter, order_by, .. } = &call.params;
                if call.params.null_treatment.is_some() || !call.params.partition_by.is_empty() {
                    return Err(unknown());
                }
                let stored = self.set_call(&call.fun, args, *distinct, filter, order_by)?;
                StoredExpr::Window(stored, self.frame(&call.params.window_frame)?)
            }
            _ => return Err(unknown()),
        })
    }

    fn case(&mut self, Case { expr, when_then_expr, else_expr }: &Case) -> Result<StoredExpr> {
        let branches = when_then_expr
            .iter()
            .map(|(when, then)| Ok((self.operand(when)?, self.operand(then)?)));
        let branches = branches.collect::<Result<_>>()?;
        let (value, otherwise) = (self.optional(expr)?, self.optional(else_expr)?);
        Ok(StoredExpr::Case { value, branches, otherwise })
    }

    fn cast(&mut self, value: &Expr, to: &DataType, or_null: bool) -> Result<StoredExpr> {
        Ok(StoredExpr::Cast { value: self.operand(value)?, to: self.data_type(to)?, or_null })
    }

    fn scalar_call(
        &mut self,
        ScalarFunction { func, args }: &ScalarFunction,
    ) -> Result<StoredExpr> {
        let arguments = self.exprs(args)?;
        if func.name() == ONLY_ROW {
            let instance = intern(&mut self.only_rows, Arc::clone(func));
            return Ok(StoredExpr::Call(StoredFunction::OnlyRow { instance }, arguments));
        }
        let Some(FailureOf { body, types, .. }) = func.inner().downcast_ref() else {
            return Ok(StoredExpr::Call(StoredFunction::of(func)?, arguments));
        };
        let types = types.iter().map(|it| self.data_type(it)).collect::<Result<_>>()?;
        Ok(StoredExpr::FailureOf { body: self.operand(body)?, types, arguments })
    }

    fn set_call(
        &mut self,
        function: &WindowFunctionDefinition,
        arguments: &[Expr],
        is_distinct: bool,
        filter: &Option<Box<Expr>>,
        order: &[SortExpr],
    ) -> Result<Box<SetCall>> {
        let order = order.iter().map(|key| Ok((self.expr(&key.expr)?, key.asc, key.nulls_first)));
        let (order, function) = (order.collect::<Result<_>>()?, StoredSetFunction::of(function)?);
        let (arguments, filter) = (self.exprs(arguments)?, self.optional(filter)?);
        Ok(Box::new(SetCall { function, arguments, is_distinct, filter, order }))
    }

    fn frame(&mut self, frame: &WindowFrame) -> Result<Frame> {
        let bounds = [&frame.start_bound, &frame.end_bound].map(|bound| match bound {
            WindowFrameBound::Preceding(offset) => Bound::Preceding(self.constant(offset)),
            WindowFrameBound::CurrentRow => Bound::CurrentRow,
            WindowFrameBound::Following(offset) => Bound::Following(self.constant(offset)),
        });
        Ok(Frame { units: place_in(&UNITS, &frame.units)?, bounds })
    }
}

pub(super) struct Reader {
    constants: Vec<ScalarValue>,
    rules: Rules,
    has_old_casts: bool,
}

impl Reader {
    pub fn new(constants: &[u8], rules: Rules, has_old_casts: bool) -> Result<Self> {
        let value =
            |array: &ArrayRef| ScalarValue::try_from_array(array, 0).map_err(tidemark_sql::error);
        let arrays = read_arrays(constants)?;
        Ok(Self {
            constants: arrays.iter().map(value).collect::<Result<_>>()?,
            rules,
            has_old_casts,
        })
    }

    fn constant(&self, Constant(place): Constant) -> Result<ScalarValue> {
        self.constants.get(place).cloned().ok_or_else(malformed)
    }

    pub fn data_type(&self, null: Constant) -> Result<DataType> {
        Ok(self.constant(null)?.data_type())
    }

    pub fn exprs(&self, exprs: Exprs) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    fn operand(&self, expr: StoredExpr) -> Result<Box<Expr>> {
        self.expr(expr).map(Box::new)
    }

    fn optional(&self, expr: Option<Operand>) -> Result<Option<Box<Expr>>> {
        expr.map(|expr| self.operand(*expr)).transpose()
    }

    pub fn expr(&self, expr: StoredExpr) -> Result<Expr> {
        Ok(match expr {
            StoredExpr::Column(position) => col(position),
            StoredExpr::Literal(value) => match self.rules {
                Rules::Format1 => lit(self.constant(value)?),
                _ => marked(self.constant(value)?),
            },
            StoredExpr::Unary(kind, operand) => listed(&UNARY, kind)?(self.operand(*operand)?),
            StoredExpr::Binary(operator, left, right) => {
                binary_expr(self.expr(*left)?, listed(&OPERATORS, operator)?, self.expr(*right)?)
            }
            StoredExpr::Like { text, pattern, escape, negated, any_case } => {
                let (text, pattern) = (self.operand(*text)?, self.operand(*pattern)?);
                Expr::Like(Like::new(negated, text, pattern, escape, any_case))
            }
            StoredExpr::Between { value, low, high, negated } => {
                let (low, high) = (self.operand(*low)?, self.operand(*high)?);
                Expr::Between(Between::new(self.operand(*value)?, negated, low, high))
            }
            StoredExpr::In { value, list, negated } => {
                self.expr(*value)?.in_list(self.exprs(list)?, negated)
            }
            StoredExpr::Case { value, branches, otherwise } => {
                let branches = branches.into_iter();
                let branches = branches.map(|it| Ok((self.operand(*it.0)?, self.operand(*it.1)?)));
                let (value, otherwise) = (self.optional(value)?, self.optional(otherwise)?);
                Expr::Case(Case::new(value, branches.collect::<Result<_>>()?, otherwise))
            }
            StoredExpr::Cast { value, to, or_null } => {
                let cast = if or_null { try_cast } else { cast };
                cast(self.expr(*value)?, self.data_type(to)?)
            }
            StoredExpr::Call(StoredFunction::Own(function), arguments) if self.has_old_casts => {
                function.into_udf_of_format_3().call(self.exprs(arguments)?)
            }
            StoredExpr::Call(function, arguments) => function.find()?.call(self.exprs(arguments)?),
            StoredExpr::FailureOf { body, types, arguments } => {
                let types =
                    types.into_iter().map(|it| self.data_type(it)).collect::<Result<_>>()?;
                FailureOf::function(self.expr(*body)?, types)?.call(self.exprs(arguments)?)
            }
            StoredExpr::Aggregate(call) => self.set_call(*call, None)?,
            StoredExpr::Window(call, frame) => self.set_call(*call, Some(frame))?,
        })
    }

    fn set_call(&self, call: SetCall, frame: Option<Frame>) -> Result<Expr> {
        let key = |(key, asc, nulls_first)| Ok(SortExpr::new(self.expr(key)?, asc, nulls_first));
        let order_by = call.order.into_iter().map(key).collect::<Result<_>>()?;
        let (args, filter) = (self.exprs(call.arguments)?, self.optional(call.filter)?);
        let distinct = call.is_distinct;
        Ok(match (call.function.find()?, frame) {
            (WindowFunctionDefinition::AggregateUDF(function), None) => Expr::AggregateFunction(
                AggregateFunction::new_udf(function, args, distinct, filter, order_by, None),
            ),
            (_, None) => return Err(malformed()),
            (function, Some(frame)) => {
                let mut call = WindowFunction::new(function, args);
                let window_frame = self.frame(frame)?;
                call.params = WindowFunctionParams {
                    order_by,
                    window_frame,
                    filter,
                    distinct,
                    ..call.params
                };
                call.into()
            }
        })
    }

    fn frame(&self, Frame { units, bounds }: Frame) -> Result<WindowFrame> {
        let [start, end] = bounds.map(|bound| match bound {
            Bound::Preceding(offset) => self.constant(offset).map(WindowFrameBound::Preceding),
            Bound::CurrentRow => Ok(WindowFrameBound::CurrentRow),
            Bound::Following(offset) => self.constant(offset).map(WindowFrameBound::Following),
        });
        Ok(WindowFrame::new_bounds(listed(&UNITS, units)?, start?, end?))
    }
}
