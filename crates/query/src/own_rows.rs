//! Reading a new stream from the rows that its transaction has yet to commit.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use tidemark_base::{RelationId, Result};
use tidemark_sql::batch::batch_of;
use tidemark_sql::{Action, error};

use crate::Prepared;
use crate::leaf::{Leaf, yielding};
use crate::tables::{HIDDEN_COLUMNS, Source, visit};

#[derive(Clone, Default)]
pub(crate) struct OwnRows(Arc<[RecordBatch]>);

impl OwnRows {
    pub(crate) fn count(&self) -> u64 {
        self.0.iter().map(|rows| rows.num_rows() as u64).sum()
    }

    /// Zeros stand for the hidden columns, which no plan that is given such rows uses.
    pub(crate) fn leaf(self, schema: SchemaRef) -> Leaf {
        let (count, batches, whole) = (self.count(), self.0.len(), schema.clone());
        let widened = move |index: usize| {
            let (_, mut columns, rows) = self.0[index].clone().into_parts();
            for hidden in &whole.fields()[columns.len()..] {
                let zero = ScalarValue::new_zero(hidden.data_type());
                columns.push(zero.and_then(|it| it.to_array_of_size(rows)).map_err(error)?);
            }
            batch_of(&whole, columns, rows)
        };
        Leaf::of(schema, count, move || yielding((0..batches).map(widened.clone())))
    }
}

impl fmt::Debug for OwnRows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows", self.count())
    }
}

impl Prepared {
    /// Whether it may need to know where rows are stored, as a correction does.
    pub fn needs_places(&self) -> bool {
        let is_hidden = |expr: &Expr| {
            Ok(matches!(expr, Expr::Column(it) | Expr::OuterReferenceColumn(_, it)
                if HIDDEN_COLUMNS.iter().any(|(name, _)| it.name == *name)))
        };
        let mut needs = matches!(self.action, Action::Update(_) | Action::Delete(_));
        visit(&self.plan, |node| {
            needs |= node.expressions().iter().any(|it| it.exists(is_hidden).unwrap_or(true));
        });
        needs
    }

    /// The same statement, which [needs no places](Self::needs_places), with rows for a new stream.
    pub fn with_rows(&self, stream: RelationId, rows: Vec<RecordBatch>) -> Result<Arc<Self>> {
        let (own, rows) = (self.clone(), OwnRows(rows.into()));
        let plan = own.plan.transform_up_with_subqueries(|node| {
            if let LogicalPlan::TableScan(scan) = &node
                && let Some(Source::New(table, _)) = Source::of(scan)
                && table.id == stream
            {
                let source = Arc::new(Source::New(table.clone(), rows.clone()));
                let scan = TableScan { source, ..scan.clone() };
                return Ok(Transformed::yes(LogicalPlan::TableScan(scan)));
            }
            Ok(Transformed::no(node))
        });
        Ok(Arc::new(Self { plan: plan.map_err(error)?.data, ..own }))
    }
}
