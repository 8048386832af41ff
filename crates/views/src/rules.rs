//! The rules by which SQL becomes a graph.
//!
//! Each node plans a new cohort for itself, and nothing compares the graphs. So a cohort that an entry
//! of format 4 has started must get just the graph that release 0.3.0 gives it.

use std::collections::BTreeMap;

use datafusion::logical_expr::Expr;
use tidemark_base::{Code, RelationId, Result, release};
use tidemark_catalog::{Catalog, Cohort, Relation};
use tidemark_sql::{PlannedView, Zone};

use crate::expr::may_fail;
use crate::tree::Types;

pub type Binder =
    fn(&Catalog, &str, Option<&BTreeMap<String, RelationId>>, Zone) -> Result<PlannedView>;

/// From the oldest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Those of release 0.1.0, faults included.
    Format1,
    /// Those of format 4, but a total may overflow below a join that drops it. Only reviews plan by these.
    Format2,
    /// Those of release 0.3.0, faults included.
    Format4,
    /// They accept every view that those of format 4 do, and give it the same types.
    Current,
}

impl Rules {
    pub fn of(cohort: &Cohort) -> Result<Self> {
        match cohort.layout {
            1 => Ok(Self::Format1),
            2..=Cohort::LAYOUT => Ok(Self::latest(cohort.is_before_format_5())),
            layout => Err(Code::NOT_SUPPORTED.error(format!(
                "its state has layout {layout}, and this release reads layouts 1 to {}",
                Cohort::LAYOUT
            ))),
        }
    }

    /// Those of a cohort that starts now.
    pub fn in_force() -> Self {
        Self::latest(release::in_force() < 5)
    }

    /// Those that say what a view's state rests on, or would if it had some.
    pub fn of_view(catalog: &Catalog, view: &Relation) -> Self {
        let of_home = |home| Self::latest(catalog.cohorts[&home].is_before_format_5());
        catalog.home(view.id).map_or_else(Self::in_force, of_home)
    }

    fn latest(is_before_5: bool) -> Self {
        if is_before_5 { Self::Format4 } else { Self::Current }
    }

    pub fn before_5(self) -> bool {
        self <= Self::Format4
    }

    pub fn binder(self) -> Binder {
        match self {
            Self::Format1 => tidemark_sql::plan_view_of_format_1,
            Self::Format2 | Self::Format4 => tidemark_sql::plan_view_of_format_4,
            Self::Current => tidemark_sql::plan_view,
        }
    }

    /// Whether the expression's failure must be kept from rows that the query would discard first.
    pub fn defers(self, expr: &Expr, types: &Types) -> bool {
        self != Self::Format1 && may_fail(expr, types, self.before_5())
    }
}
