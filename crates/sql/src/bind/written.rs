//! Which parts of a bound expression the statement wrote, and which only the binder made.
//!
//! `name ILIKE 'a'` is bound with `lower(name)` in it. If that is a key of grouping sets too, it is
//! NULL in some rows where `name` is not, so the two must not be taken for one. Each
//! mention of a column gets a place of its own, which no comparison of expressions sees. By those,
//! a part that the binder made differs from an equal one that was written.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Location, Span, Spans};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{Expr as Sql, GroupByExpr};
use tidemark_base::Result;
use tidemark_catalog::ColumnType::{self, AnyNumeric, Numeric};

use super::grouping::spelling;
use super::unwritten::operation;
use super::{Binder, Typed, visit};
use crate::error;
use crate::types::{Context, as_numeric, can_cast};

#[derive(Default)]
pub(super) struct Written {
    /// The hash of each written expression, after those of its parts, and the place of its first part.
    notes: Option<Vec<(u64, usize)>>,
    /// The hash of each, together with the places of its columns.
    placed: HashSet<u64>,
    /// Likewise the casts that PostgreSQL's parser adds. Where it may add others, [we refuse](super::unwritten).
    implied: HashSet<u64>,
    /// The hash of each cast to a `numeric(p,s)`. None is an implied one, though it may bind alike.
    sized: HashSet<u64>,
    /// The hash of each written cast that PostgreSQL would also add by itself.
    widening: HashSet<u64>,
    /// For the hash of each written expression, those of its spellings.
    spellings: HashMap<u64, HashSet<u64>>,
    /// Likewise its [operations](operation).
    operations: HashMap<u64, HashSet<Option<String>>>,
}

impl Written {
    /// Notes nothing unless a SELECT has grouping sets.
    pub(super) fn under(clause: &GroupByExpr) -> Self {
        let is_sets = |it: &Sql| matches!(it, Sql::Rollup(_) | Sql::Cube(_) | Sql::GroupingSets(_));
        let has_sets =
            matches!(clause, GroupByExpr::Expressions(all, _) if all.iter().any(is_sets));
        Self { notes: has_sets.then(Vec::new), ..Self::default() }
    }

    pub(super) fn next_place(&self) -> usize {
        self.notes.as_ref().map_or(0, Vec::len)
    }

    /// What a column's name stands for, as it is mentioned at the next place.
    pub(super) fn mentioned(&self, value: Expr) -> Result<Expr> {
        let Some(notes) = &self.notes else { return Ok(value) };
        let place = Location { line: 0, column: notes.len() as u64 };
        let placed = value.transform_up(|mut part| {
            if let Expr::Column(column) | Expr::OuterReferenceColumn(_, column) = &mut part {
                column.spans = Spans(vec![Span::new(place, place)]);
            }
            Ok(Transformed::yes(part))
        });
        Ok(placed.map_err(error)?.data)
    }

    pub(super) fn note(&mut self, expr: &Expr, first_part: usize) {
        if let Some(notes) = &mut self.notes {
            notes.push((hash(expr), first_part));
            self.placed.insert(hash((expr, places(expr))));
        }
    }

    /// Comes before the [note](Self::note). Parentheses, and casts that change nothing, do not count.
    pub(super) fn note_spelling(&mut self, expr: &Expr, sql: &Sql, first_part: usize) {
        if let Some(notes) = &self.notes
            && notes[first_part..].last().is_some_and(|last| last.0 != hash(expr))
        {
            self.spellings.entry(hash(expr)).or_default().insert(hash(spelling(sql)));
            self.operations.entry(hash(expr)).or_default().insert(operation(sql));
        }
    }

    pub(super) fn has_two_spellings(&self, expr: &Expr) -> bool {
        self.spellings.get(&hash(expr)).is_some_and(|all| all.len() > 1)
    }

    /// Whether two expressions differ whatever casts PostgreSQL adds, and however it rewrites tests.
    pub(super) fn stay_apart(&self, one: &Expr, other: &Expr) -> bool {
        let known = |it| self.operations.get(&hash(it)).filter(|all| !all.contains(&None));
        known(one).zip(known(other)).is_some_and(|(one, other)| one.is_disjoint(other))
    }

    pub(super) fn note_cast(&mut self, cast: &Expr, from: ColumnType, to: ColumnType) {
        if from.arrow() != to.arrow() && can_cast(from, to, Context::Implicit) {
            self.widening.extend(self.notes.as_ref().map(|_| hash(cast)));
        }
    }

    pub(super) fn is_widening(&self, part: &Expr) -> bool {
        self.widening.contains(&hash(part))
    }

    pub(super) fn note_sized(&mut self, cast: &Expr) {
        self.sized.extend(self.notes.as_ref().map(|_| hash(cast)));
    }

    /// Whether it is a cast that PostgreSQL's parser adds.
    pub(super) fn is_implied(&self, part: &Expr) -> bool {
        self.implied.contains(&hash((part, places(part)))) && !self.sized.contains(&hash(part))
    }

    /// Whether only the binder has computed this from those mentions of columns.
    pub(super) fn is_made(&self, part: &Expr) -> bool {
        let places = places(part);
        if matches!(part, Expr::Alias(_) | Expr::Column(_)) || places.is_empty() {
            return false;
        }
        !self.is_implied(part) && !self.placed.contains(&hash((part, places)))
    }

    /// Whether `part` was ever written within `whole`, if that is known. Several spellings may bind alike.
    pub(super) fn is_within(&self, part: &Expr, whole: &Expr) -> Option<bool> {
        let notes = self.notes.as_ref().filter(|_| part.try_as_col().is_none())?;
        let (part, whole) = (hash(part), hash(whole));
        let ends = (0..notes.len()).filter(|&end| notes[end].0 == whole);
        ends.map(|end| notes[notes[end].1..=end].iter().any(|note| note.0 == part)).max()
    }
}

impl Binder<'_> {
    /// Converts an operand for which PostgreSQL adds a cast too. There that cast can be a key.
    pub(super) fn implied_cast(&mut self, value: Typed, to: ColumnType) -> Result<Expr> {
        self.note_implied(&value, to)?;
        self.convert(value, to)
    }

    pub(super) fn note_implied(&mut self, value: &Typed, to: ColumnType) -> Result<()> {
        let may_be_key =
            self.written.notes.is_some() && !self.format_1 && !places(&value.expr).is_empty();
        let Some(from) = value.data_type.filter(|_| may_be_key) else { return Ok(()) };
        let to = if matches!(to, Numeric { .. } | AnyNumeric) { as_numeric(from) } else { to };
        if from.arrow() != to.arrow() {
            let cast = self.convert(value.clone(), to)?;
            self.written.implied.insert(hash((&cast, places(&cast))));
            if let Some(notes) = &mut self.written.notes {
                notes.push((hash(&cast), notes.len()));
            }
        }
        Ok(())
    }
}

fn places(expr: &Expr) -> Vec<Span> {
    let mut places = Vec::new();
    visit(expr, |part| {
        if let Expr::Column(column) | Expr::OuterReferenceColumn(_, column) = part {
            places.extend(column.spans.first());
        }
    });
    places
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}
