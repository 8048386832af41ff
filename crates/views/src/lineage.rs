//! What a view is made from, by ids. Names, columns and plans can be alike where that is not.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use tidemark_base::RelationId;
use tidemark_sql::RelationSource;

/// Whether two plans compute the same from the same relations.
pub fn mean_the_same(one: &LogicalPlan, other: &LogicalPlan) -> bool {
    // Scans are equal if their aliases and columns are, whatever they read.
    one == other && scanned_by(one) == scanned_by(other)
}

/// What each of a plan's scans reads, in their order.
fn scanned_by(plan: &LogicalPlan) -> Vec<Option<RelationId>> {
    let mut scanned = Vec::new();
    let _never_fails = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            scanned.push(scan.source.downcast_ref::<RelationSource>().map(|it| it.0.id));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    scanned
}
