//! One view's query as a tree: the form in which it is rewritten, and cached.
//!
//! Columns are named by [`Id`], not by position, so a rewrite can move an operator without
//! renumbering anything. There is no projection: expressions are inlined where they are used, and
//! the columns that nobody uses are left out when the tree joins its cohort's graph.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Column, ExprSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, SortExpr};
use tidemark_base::Result;
use tidemark_catalog::{Kind, Relation};
use tidemark_dataflow::Call;
pub use tidemark_dataflow::operators::JoinKind;

use crate::expr::{
    Bindings, as_column, col, columns_of, id_of, join_key, substitute_all, uses_now,
};

/// A column of a tree, or of a node in a cohort's graph.
pub type Id = usize;
pub type Ids = BTreeSet<Id>;

#[derive(Clone, Debug)]
pub struct Tree {
    pub op: Op,
    pub inputs: Vec<Tree>,
}

#[derive(Clone, Debug)]
pub enum Op {
    Scan {
        relation: Arc<Relation>,
        columns: Vec<Id>,
    },
    Constant {
        columns: Vec<Id>,
        rows: Vec<Vec<ScalarValue>>,
    },
    /// Adds columns. Needed where an outer join pads them with NULL.
    Map(Vec<(Id, Expr)>),
    Filter(Vec<Expr>),
    /// Repeats a row for each element of its lists, and adds those and their number.
    Expand {
        lists: Vec<(Id, Expr)>,
        ordinal: Id,
    },
    Join {
        kind: JoinKind,
        on: Vec<Expr>,
    },
    /// A row for each group. With no keys, that is one row even for no input.
    Aggregate {
        keys: Vec<(Id, Expr)>,
        calls: Vec<(Id, Call)>,
    },
    /// An aggregate over the inner join of an aggregate of facts with a dimension.
    Rollup {
        /// The dimension's side of the join key. The facts' side is their leading keys.
        on: Vec<Expr>,
        filter: Vec<Expr>,
        keys: Vec<(Id, Expr)>,
        /// Each call's column, the call of the facts that it totals, and a further filter.
        calls: Vec<(Id, Id, Vec<Expr>)>,
    },
    /// One row, with `now()`.
    Clock(Id),
    TopN {
        group: Vec<Expr>,
        order: Vec<SortExpr>,
        skip: usize,
        limit: Option<usize>,
    },
    /// Adds a column for each call. The calls themselves have no PARTITION BY. If they are
    /// aggregate functions, one row of each partition remains.
    Window {
        partition: Vec<Expr>,
        calls: Vec<(Id, Expr)>,
    },
    /// Each input has a list of expressions, one for each of `columns`.
    Union {
        columns: Vec<Id>,
        branches: Vec<Vec<Expr>>,
    },
    /// Only in a query: a part of its plan that refers to no outer row.
    Plan {
        plan: Arc<LogicalPlan>,
        columns: Vec<Id>,
    },
    /// Only in a query: an aggregate whose calls are as they were bound.
    Group {
        keys: Vec<(Id, Expr)>,
        calls: Vec<(Id, Expr)>,
    },
}

/// The types of a set of columns.
#[derive(Clone, Debug, Default)]
pub struct Types(Vec<FieldRef>);

impl Types {
    pub fn add(&mut self, data_type: DataType) -> Id {
        self.0.push(Arc::new(Field::new("", data_type, true)));
        self.0.len() - 1
    }

    /// A new column that can hold the expression.
    pub fn add_for(&mut self, expr: &Expr) -> Result<Id> {
        Ok(self.add(self.of(expr)?))
    }

    /// Gives each expression a new column.
    pub fn name(&mut self, exprs: impl IntoIterator<Item = Expr>) -> Result<Vec<(Id, Expr)>> {
        exprs.into_iter().map(|expr| Ok((self.add_for(&expr)?, expr))).collect()
    }

    /// Adds the column `id`, if it is the next one.
    pub fn reach(&mut self, id: Id, data_type: DataType) {
        if id == self.len() {
            self.add(data_type);
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &DataType> {
        self.0.iter().map(|field| field.data_type())
    }

    pub fn get(&self, id: Id) -> &DataType {
        self.0[id].data_type()
    }

    pub fn of(&self, expr: &Expr) -> Result<DataType> {
        expr.get_type(self).map_err(tidemark_sql::error)
    }

    pub fn null(&self, expr: &Expr) -> Result<Expr> {
        let null = ScalarValue::try_new_null(&self.of(expr)?).map_err(tidemark_sql::error)?;
        Ok(Expr::Literal(null, None))
    }
}

impl FromIterator<DataType> for Types {
    fn from_iter<I: IntoIterator<Item = DataType>>(types: I) -> Self {
        Self(types.into_iter().map(|data_type| Arc::new(Field::new("", data_type, true))).collect())
    }
}

impl ExprSchema for Types {
    fn field_from_column(&self, column: &Column) -> datafusion::common::Result<&FieldRef> {
        let field = id_of(column).and_then(|id| self.0.get(id));
        field.ok_or_else(|| datafusion::common::internal_datafusion_err!("no column {column}"))
    }
}

impl Op {
    pub fn over(self, input: Tree) -> Tree {
        Tree { op: self, inputs: vec![input] }
    }

    pub fn leaf(self) -> Tree {
        Tree { op: self, inputs: Vec::new() }
    }

    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Op::Scan { .. } | Op::Constant { .. } | Op::Clock(_) | Op::Plan { .. } => Vec::new(),
            Op::Group { keys, calls } => keys.iter().chain(calls).map(|(_, expr)| expr).collect(),
            Op::Map(columns) | Op::Expand { lists: columns, .. } => {
                columns.iter().map(|(_, expr)| expr).collect()
            }
            Op::Filter(exprs) | Op::Join { on: exprs, .. } => exprs.iter().collect(),
            Op::Aggregate { keys, calls } => {
                let calls = calls.iter().flat_map(|(_, c)| c.argument.iter().chain(&c.filter));
                keys.iter().map(|(_, key)| key).chain(calls).collect()
            }
            Op::Rollup { on, filter, keys, calls } => {
                let rest = keys.iter().map(|(_, key)| key).chain(calls.iter().flat_map(|c| &c.2));
                on.iter().chain(filter).chain(rest).collect()
            }
            Op::TopN { group, order, .. } => {
                group.iter().chain(order.iter().map(|sort| &sort.expr)).collect()
            }
            Op::Window { partition, calls } => {
                partition.iter().chain(calls.iter().map(|(_, call)| call)).collect()
            }
            Op::Union { branches, .. } => branches.iter().flatten().collect(),
        }
    }

    /// The columns that it makes.
    fn ids_mut(&mut self) -> Vec<&mut Id> {
        fn ids<T>(named: &mut [(Id, T)]) -> impl Iterator<Item = &mut Id> {
            named.iter_mut().map(|(id, _)| id)
        }
        match self {
            Op::Scan { columns, .. }
            | Op::Constant { columns, .. }
            | Op::Union { columns, .. }
            | Op::Plan { columns, .. } => columns.iter_mut().collect(),
            Op::Group { keys, calls } => ids(keys).chain(ids(calls)).collect(),
            Op::Clock(id) | Op::Join { kind: JoinKind::Mark(id), .. } => vec![id],
            Op::Map(added) | Op::Window { calls: added, .. } => ids(added).collect(),
            Op::Expand { lists, ordinal } => ids(lists).chain([ordinal]).collect(),
            Op::Aggregate { keys, calls } => ids(keys).chain(ids(calls)).collect(),
            Op::Rollup { keys, calls, .. } => ids(keys)
                .chain(calls.iter_mut().flat_map(|call| [&mut call.0, &mut call.1]))
                .collect(),
            Op::Filter(_) | Op::Join { .. } | Op::TopN { .. } => Vec::new(),
        }
    }

    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Op::Scan { .. } | Op::Constant { .. } | Op::Clock(_) | Op::Plan { .. } => Vec::new(),
            Op::Group { keys, calls } => {
                keys.iter_mut().chain(calls).map(|(_, expr)| expr).collect()
            }
            Op::Map(columns) | Op::Expand { lists: columns, .. } => {
                columns.iter_mut().map(|(_, expr)| expr).collect()
            }
            Op::Filter(exprs) | Op::Join { on: exprs, .. } => exprs.iter_mut().collect(),
            Op::Aggregate { keys, calls } => {
                let calls =
                    calls.iter_mut().flat_map(|(_, c)| c.argument.iter_mut().chain(&mut c.filter));
                keys.iter_mut().map(|(_, key)| key).chain(calls).collect()
            }
            Op::Rollup { on, filter, keys, calls } => {
                let rest = keys
                    .iter_mut()
                    .map(|(_, key)| key)
                    .chain(calls.iter_mut().flat_map(|c| &mut c.2));
                on.iter_mut().chain(filter).chain(rest).collect()
            }
            Op::TopN { group, order, .. } => {
                group.iter_mut().chain(order.iter_mut().map(|sort| &mut sort.expr)).collect()
            }
            Op::Window { partition, calls } => {
                partition.iter_mut().chain(calls.iter_mut().map(|(_, call)| call)).collect()
            }
            Op::Union { branches, .. } => branches.iter_mut().flatten().collect(),
        }
    }
}

impl Tree {
    /// One row with no columns.
    pub fn unit() -> Self {
        Op::Constant { columns: Vec::new(), rows: vec![Vec::new()] }.leaf()
    }

    pub fn filter(mut self, predicates: Vec<Expr>) -> Self {
        if let Op::Filter(earlier) = &mut self.op {
            earlier.extend(predicates);
            return self;
        }
        if predicates.is_empty() { self } else { Op::Filter(predicates).over(self) }
    }

    pub fn map(self, columns: Vec<(Id, Expr)>) -> Self {
        if columns.is_empty() { self } else { Op::Map(columns).over(self) }
    }

    pub fn join(self, kind: JoinKind, right: Tree, on: Vec<Expr>) -> Self {
        Tree { op: Op::Join { kind, on }, inputs: vec![self, right] }
    }

    /// The distinct values of the expressions, and the columns that hold them.
    pub fn distinct(self, exprs: Vec<Expr>, types: &mut Types) -> Result<(Self, Vec<Expr>)> {
        let keys = types.name(exprs)?;
        let columns = keys.iter().map(|&(id, _)| col(id)).collect();
        Ok((Op::Aggregate { keys, calls: Vec::new() }.over(self), columns))
    }

    /// Makes each expression a column of this tree, so that it is computed here and no later.
    pub fn compute(self, exprs: &mut [Expr], types: &mut Types) -> Result<Self> {
        let (mut added, own) = (Vec::new(), self.columns());
        for expr in exprs.iter_mut().filter(|it| !as_column(it).is_some_and(|id| own.contains(&id)))
        {
            let id = types.add_for(expr)?;
            added.push((id, std::mem::replace(expr, col(id))));
        }
        Ok(self.map(added))
    }

    /// Gives every column a new name, and adds those to `names`. A copy that will be joined to its
    /// original needs this, since a rewrite may remove the aggregate that hides its columns.
    pub fn rename(&mut self, names: &mut Bindings, types: &mut Types) {
        self.inputs.iter_mut().for_each(|input| input.rename(names, types));
        substitute_all(self.op.exprs_mut(), names);
        for id in self.op.ids_mut() {
            let name = names.entry(*id).or_insert_with(|| col(types.add(types.get(*id).clone())));
            *id = as_column(name).expect("a name is a column");
        }
    }

    /// The columns that this tree offers to the operator above it.
    pub fn columns(&self) -> Ids {
        let ids = |named: &[(Id, Expr)]| named.iter().map(|&(id, _)| id).collect::<Ids>();
        match &self.op {
            Op::Scan { columns, .. }
            | Op::Constant { columns, .. }
            | Op::Union { columns, .. }
            | Op::Plan { columns, .. } => columns.iter().copied().collect(),
            Op::Group { keys, calls } => &ids(keys) | &ids(calls),
            Op::Clock(now) => Ids::from([*now]),
            Op::Aggregate { keys, calls } => &ids(keys) | &calls.iter().map(|c| c.0).collect(),
            Op::Rollup { keys, calls, .. } => &ids(keys) | &calls.iter().map(|c| c.0).collect(),
            Op::Map(added) | Op::Window { calls: added, .. } => {
                &self.inputs[0].columns() | &ids(added)
            }
            Op::Expand { lists, ordinal } => {
                self.inputs[0].columns().into_iter().chain(ids(lists)).chain([*ordinal]).collect()
            }
            Op::Join { kind: JoinKind::Mark(mark), .. } => {
                &self.inputs[0].columns() | &Ids::from([*mark])
            }
            Op::Join { kind: JoinKind::Semi | JoinKind::Anti, .. } => self.inputs[0].columns(),
            Op::Filter(_) | Op::TopN { .. } | Op::Join { .. } => {
                self.inputs.iter().flat_map(Tree::columns).collect()
            }
        }
    }

    /// The columns of enclosing queries that this tree refers to.
    pub fn outer_references(&self) -> Ids {
        let offered: Ids = self.inputs.iter().flat_map(Tree::columns).collect();
        let own = &columns_of(self.op.exprs()) - &offered;
        self.inputs.iter().flat_map(Tree::outer_references).chain(own).collect()
    }

    /// The number of operators, with those within a query's leaves.
    pub fn size(&self) -> usize {
        if let Op::Plan { plan, .. } = &self.op {
            let (mut pending, mut size) = (vec![&**plan], 0);
            while let Some(node) = pending.pop() {
                pending.extend(node.inputs());
                size += 1;
            }
            return size;
        }
        1 + self.inputs.iter().map(Tree::size).sum::<usize>()
    }

    pub fn depth(&self) -> usize {
        1 + self.inputs.iter().map(Tree::depth).max().unwrap_or(0)
    }

    /// Whether the rows are a stream's own, which are too many to keep if that can be avoided.
    pub fn is_stream(&self) -> bool {
        match &self.op {
            Op::Scan { relation, .. } => relation.is_stream(),
            Op::Map(_) | Op::Filter(_) | Op::Union { .. } => {
                self.inputs.iter().any(Tree::is_stream)
            }
            _ => false,
        }
    }

    /// Whether it is a stream that never loses a row.
    pub fn is_append_only(&self) -> bool {
        self.is_stream()
            && !self.op.exprs().into_iter().any(uses_now)
            && self.inputs.iter().all(Tree::is_append_only)
    }

    /// Whether any row of the result stands for one row of a stream.
    pub fn has_stream_rows(&self) -> bool {
        match &self.op {
            Op::Join { .. } | Op::Map(_) | Op::Filter(_) | Op::Expand { .. } => {
                self.inputs.iter().any(Tree::has_stream_rows)
            }
            _ => self.is_stream(),
        }
    }

    /// Whether it is known that no two rows agree on all of `exprs`.
    pub fn is_unique_on(&self, exprs: &[Expr]) -> bool {
        let has = |id: Id| exprs.contains(&col(id));
        match &self.op {
            Op::Scan { relation, columns } => match &relation.kind {
                Kind::Keyed { primary_key } => primary_key.iter().all(|&at| has(columns[at])),
                _ => false,
            },
            Op::Aggregate { keys, .. } | Op::Rollup { keys, .. } | Op::Group { keys, .. } => {
                keys.iter().all(|&(id, _)| has(id))
            }
            Op::Clock(_) => true,
            Op::TopN { group, limit: Some(1), .. } if group.iter().all(|e| exprs.contains(e)) => {
                true
            }
            Op::Join { .. } => self.keeps_left_rows_apart() && self.inputs[0].is_unique_on(exprs),
            Op::Map(_) | Op::Filter(_) | Op::TopN { .. } | Op::Window { .. } => {
                self.inputs[0].is_unique_on(exprs)
            }
            Op::Constant { rows, .. } => rows.len() <= 1,
            Op::Union { .. } | Op::Plan { .. } | Op::Expand { .. } => false,
        }
    }

    /// Whether each row of this join comes from a left row of its own.
    fn keeps_left_rows_apart(&self) -> bool {
        match &self.op {
            Op::Join { kind: JoinKind::Inner | JoinKind::Left, on, .. } => {
                let (left, right) = (self.inputs[0].columns(), self.inputs[1].columns());
                let keys = on.iter().filter_map(|term| join_key(term, &left, &right));
                let keys: Vec<_> = keys.map(|(_, right, _)| right.clone()).collect();
                self.inputs[1].is_unique_on(&keys)
            }
            Op::Join { kind, .. } => *kind != JoinKind::Full,
            _ => false,
        }
    }

    pub fn map_inputs(mut self, rewrite: impl FnMut(Tree) -> Result<Tree>) -> Result<Self> {
        self.inputs = self.inputs.into_iter().map(rewrite).collect::<Result<_>>()?;
        Ok(self)
    }
}
