//! Which parts of a bound expression the statement wrote, and which only the binder made.
//!
//! `name ILIKE 'a'` is bound with `lower(name)` in it. If that is a key of grouping sets too, it is
//! NULL in some rows where `name` is not, so the two must not be taken for one.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{Expr as Sql, GroupByExpr};

/// The hash of each written expression, after those of its parts, and the place of its first part.
#[derive(Default)]
pub(super) struct Written(Option<Vec<(u64, usize)>>);

impl Written {
    /// Notes nothing unless a SELECT has grouping sets.
    pub(super) fn under(clause: &GroupByExpr) -> Self {
        let is_sets = |it: &Sql| matches!(it, Sql::Rollup(_) | Sql::Cube(_) | Sql::GroupingSets(_));
        let has_sets =
            matches!(clause, GroupByExpr::Expressions(all, _) if all.iter().any(is_sets));
        Self(has_sets.then(Vec::new))
    }

    pub(super) fn next_place(&self) -> usize {
        self.0.as_ref().map_or(0, Vec::len)
    }

    pub(super) fn note(&mut self, expr: &Expr, first_part: usize) {
        if let Some(notes) = &mut self.0 {
            notes.push((hash(expr), first_part));
        }
    }

    /// Whether `part` was ever written within `whole`, if that is known. Several spellings may bind alike.
    pub(super) fn is_within(&self, part: &Expr, whole: &Expr) -> Option<bool> {
        // The inner parts of an AND or OR are not bound by themselves.
        let is_chain = matches!(part, Expr::BinaryExpr(it) if it.op.is_logic_operator());
        let notes = self.0.as_ref().filter(|_| !is_chain && part.try_as_col().is_none())?;
        let (part, whole) = (hash(part), hash(whole));
        let ends = (0..notes.len()).filter(|&end| notes[end].0 == whole);
        ends.map(|end| notes[notes[end].1..=end].iter().any(|note| note.0 == part)).max()
    }
}

fn hash(expr: &Expr) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(expr)
}
