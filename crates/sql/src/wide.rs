//! Keeps wide values away from DataFusion's own functions, which reserve no memory and cannot be stopped.

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::{BinaryExpr, Expr, Like, Operator};
use tidemark_base::Code;
use tidemark_catalog::ColumnType::{self, Boolean, Text};

use crate::batch::constant_bytes;
use crate::external;
use crate::functions::{Concat, Function, Kernel, opaque, running_text};

/// A constant that is longer makes a wide column when it is repeated for each row of a batch.
pub(crate) const MAX_NARROW_BYTES: usize = 2 << 10;
/// Arrow may take a step for each byte of a pattern, or of a set to trim, at each byte of the text.
const MAX_PATTERN_BYTES: usize = 128;
/// The planner copies a constant many times, so a call that gives more is left until the plan runs.
const MAX_FOLDED_BYTES: usize = 1 << 20;

pub(crate) fn fits_in_plan(constant: &ScalarValue) -> bool {
    constant.size() <= MAX_FOLDED_BYTES
}

pub(crate) fn may_be_wide(constant: &Expr) -> bool {
    constant.as_literal().is_none_or(|value| value.size() > MAX_NARROW_BYTES)
}

fn is_short(pattern: &Expr) -> bool {
    constant_text(pattern).is_some_and(|text| text.len() <= MAX_PATTERN_BYTES)
}

fn constant_text(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

/// Our function for an operator or function that can widen its operands, or be slow.
pub(crate) fn reserving(expr: Expr) -> Expr {
    let call = |kernel, args| Function { kernel, returns: Text }.call(args);
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) => {
            call(Kernel::Concat(Concat::Operator), vec![*left, *right])
        }
        Expr::ScalarFunction(borrowed) => match borrowed.name() {
            "concat" => call(Kernel::Concat(Concat::Plain), borrowed.args),
            "concat_ws" => call(Kernel::Concat(Concat::WithSeparator), borrowed.args),
            "replace" => call(Kernel::Replace, borrowed.args),
            name @ ("btrim" | "ltrim" | "rtrim") if !borrowed.args.get(1).is_none_or(is_short) => {
                call(Kernel::Trim { start: name != "rtrim", end: name != "ltrim" }, borrowed.args)
            }
            _ => Expr::ScalarFunction(borrowed),
        },
        other => other,
    }
}

/// LIKE. Arrow's is faster and lets a scan be pruned, so it takes the short constants that are valid.
pub(crate) fn like(text: Expr, pattern: Expr) -> Expr {
    match is_short(&pattern) && constant_text(&pattern).is_some_and(|it| !it.ends_with('\\')) {
        true => Expr::Like(Like::new(false, text.into(), pattern.into(), None, false)),
        false => Function { kernel: Kernel::Like, returns: Boolean }.call(vec![text, pattern]),
    }
}

/// One node of a query's expression, once its parameters are constants. A wide constant that
/// DataFusion would repeat for each row is hidden from it, and repeated within the budget.
pub(crate) fn with_constants(expr: Expr) -> Result<Transformed<Expr>> {
    let kernel = Function::of(&expr).map(|function| function.kernel);
    check_delimiter(&expr)?;
    match expr {
        Expr::ScalarFunction(mut call) if kernel == Some(Kernel::Like) => {
            Ok(Transformed::yes(like(call.args.remove(0), call.args.remove(0))))
        }
        // A call of constants is still here because it fails or is too wide to be folded.
        Expr::ScalarFunction(mut call)
            if kernel.is_some_and(|it| it != Kernel::Opaque)
                && call.args.first().and_then(constant_text).is_some()
                && call.args.iter().all(|arg| arg.as_literal().is_some()) =>
        {
            call.args[0] = opaque(std::mem::take(&mut call.args[0]), Text);
            Ok(Transformed::yes(Expr::ScalarFunction(call)))
        }
        Expr::ScalarFunction(_) if kernel.is_some() => Ok(Transformed::no(expr)),
        Expr::Alias(_) | Expr::Case(_) | Expr::ScalarFunction(_) => expr.map_children(hidden),
        Expr::AggregateFunction(mut call) if !call.params.args.is_empty() => {
            let first = &mut call.params.args[0];
            *first = hidden(std::mem::take(first))?.data;
            Ok(Transformed::yes(Expr::AggregateFunction(call)))
        }
        Expr::WindowFunction(mut call) => {
            if let Some(first) = call.params.args.first_mut() {
                *first = hidden(std::mem::take(first))?.data;
            }
            if call.fun.name() == "string_agg" {
                call.fun = running_text().into();
            }
            Ok(Transformed::yes(Expr::WindowFunction(call)))
        }
        other => Ok(Transformed::no(other)),
    }
}

/// DataFusion repeats the delimiter of a `string_agg` for each row, and must see that it is a constant.
fn check_delimiter(expr: &Expr) -> Result<()> {
    let (name, args) = match expr {
        Expr::AggregateFunction(call) => (call.func.name(), &call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &call.params.args),
        _ => return Ok(()),
    };
    let delimiter = args.get(1).filter(|_| name == "string_agg").and_then(constant_text);
    match delimiter.is_some_and(|text| text.len() > MAX_NARROW_BYTES) {
        true => Err(external(
            Code::LIMIT_EXCEEDED
                .error(format!("the delimiter of string_agg has over {MAX_NARROW_BYTES} bytes")),
        )),
        false => Ok(()),
    }
}

fn hidden(expr: Expr) -> Result<Transformed<Expr>> {
    let wide = match (&expr, Function::of(&expr)) {
        (Expr::Literal(value, _), _) if constant_bytes(value) > MAX_NARROW_BYTES => {
            ColumnType::holding(&value.data_type()).filter(|of| of.arrow() == value.data_type())
        }
        // Too wide to be folded. A text repeats itself, but an array is worth more as a constant.
        (_, Some(call)) if call.returns.is_nested() && is_of_constants(&expr) => Some(call.returns),
        _ => None,
    };
    Ok(match wide {
        Some(of) => Transformed::yes(opaque(expr, of)),
        None => Transformed::no(expr),
    })
}

fn is_of_constants(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarFunction(call) => {
            !call.args.is_empty() && call.args.iter().all(is_of_constants)
        }
        other => other.as_literal().is_some(),
    }
}
