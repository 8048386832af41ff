//! What a view sees of another that has a retention.
//!
//! Retention is not deletion, so a row that expires is not retracted. It only takes no more changes.

use std::sync::Arc;

use tidemark_base::{Error, RelationId, Result};
use tidemark_catalog::Relation;

use super::Describe;
use crate::{Batch, Context, Expiry, Lifetime, Need, Operator, Placement, Rows, Shape};

/// The changes to those of a view's rows that have not expired. Its input has the view's columns.
#[derive(Clone, Debug, PartialEq)]
pub struct Unexpired(pub Arc<Relation>);

impl Describe for Unexpired {
    fn build(&self, _: &[Rows]) -> Result<Arc<dyn Operator>> {
        Ok(Arc::new(self.clone()))
    }
}

impl Operator for Unexpired {
    fn shape(&self, inputs: &[Rows]) -> Result<Shape> {
        Ok(Shape { rows: inputs[0].clone(), needs: vec![Need::Anywhere], placed_by: None })
    }

    fn run(&self, context: &mut Context, inputs: Vec<Batch>) -> Result<Batch> {
        let expiry = Expiry::of(&self.0, context.expiry_clock);
        let expiry = expiry.ok_or_else(|| Error::internal("a view has lost its retention"))?;
        let changes = expiry.unexpired(&inputs[0])?;
        context.oldest = Expiry::oldest(&changes.columns[expiry.column])?.map(|at| (self.0.id, at));
        Ok(changes)
    }

    /// It has only format 3's notes, and a split waits for as long as those count.
    fn placements(&self) -> Vec<Placement<'_>> {
        vec![Placement::Nowhere]
    }

    fn expiring_view(&self) -> Option<RelationId> {
        Some(self.0.id)
    }

    fn lifetime(&self) -> Option<Lifetime> {
        Lifetime::of(&self.0)
    }
}
