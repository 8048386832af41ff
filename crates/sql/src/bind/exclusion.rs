//! `EXCLUDE CURRENT ROW`: an aggregate of the rows before, combined with that of the rows after.

use datafusion::logical_expr::Operator;
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType::{BigInt, Double, Real};

use super::aggregate::Clauses;
use super::expr::choose;
use super::window::Over;
use super::{Binder, Typed};
use crate::types::Context;

impl Binder<'_> {
    /// An aggregate over the frames `parts` together. Absent if it takes no such argument.
    pub(super) fn over_parts(
        &mut self,
        (name, args): (&str, &[Typed]),
        clauses: &Clauses,
        parts: &[Over],
    ) -> Result<Option<Typed>> {
        if let ("avg", [value]) = (name, args) {
            let args = match value.data_type {
                Some(Real) => [Typed::new(self.convert(value.clone(), Double)?, Double)],
                _ => [value.clone()],
            };
            let sum = self.over_parts(("sum", &args), clauses, parts)?;
            let count = self.over_parts(("count", &args), clauses, parts)?;
            let Some((mut sum, count)) = sum.zip(count) else { return Ok(None) };
            if sum.data_type == Some(BigInt) {
                sum = self.numeric_of(sum, Context::Implicit)?;
            }
            return self.arithmetic(sum, Operator::Divide, count).map(Some);
        }
        let mut results = Vec::new();
        for over in parts {
            let clauses = Clauses { over: Some(over.clone()), ..clauses.clone() };
            let Some(result) = self.aggregate(name, args, &clauses)? else { return Ok(None) };
            results.push(result);
        }
        Ok(Some(match (name, &results[..]) {
            (_, [only]) => only.clone(),
            ("count", [before, after]) => {
                self.arithmetic(before.clone(), Operator::Plus, after.clone())?
            }
            ("min", [_, _]) => self.scalar("least", results)?,
            ("max", [_, _]) => self.scalar("greatest", results)?,
            ("sum", [before, after]) => {
                let both = self.arithmetic(before.clone(), Operator::Plus, after.clone())?;
                let is_empty = vec![before.expr.clone().is_null(), after.expr.clone().is_null()];
                let (sums, of) = self.unify(vec![after.clone(), before.clone(), both], name)?;
                choose(is_empty, sums, of)
            }
            _ => {
                return Err(Error::unsupported(format!(
                    "EXCLUDE CURRENT ROW in this frame of {name}"
                )));
            }
        }))
    }
}
