//! Format 3 refused the text `infinity` as a time, and its views have stored that error for such rows.
//!
//! So a view of it that casts a text to a time counts as changed, and keeps the old cast until it is
//! filled again. Release 0.3.0 gave such views the new cast and called them current, so those keep that.

use datafusion::logical_expr::{Expr, ExprSchemable};
use tidemark_base::{Result, codec};
use tidemark_catalog::{Catalog, Cohort, Relation, Standing};
use tidemark_sql::Function;

use super::has_operation;
use crate::Rules;
use crate::normal::bind;

fn is_of_format_3(cohort: &Cohort) -> bool {
    let version = cohort.graph.as_ref().map(|graph| codec::version_of(graph));
    cohort.layout == Cohort::LAYOUT && version == Some(Ok(3))
}

/// Whether a view that has not been judged yet may have other values now.
pub fn is_changed(catalog: &Catalog, view: &Relation) -> Result<bool> {
    if !catalog.home(view.id).is_some_and(|home| is_of_format_3(&catalog.cohorts[&home])) {
        return Ok(false);
    }
    Ok(has_operation(&bind(catalog, view, Rules::Format4)?.plan, |operation, inputs| {
        let Expr::ScalarFunction(call) = operation else { return false };
        Function::from_udf(&call.func).is_some_and(Function::reads_infinity)
            && !call.args[0].get_type(inputs).is_ok_and(|from| from.is_temporal())
    }))
}

pub fn has_old_casts(catalog: &Catalog, cohort: &Cohort) -> bool {
    let needs_them = |view: &Relation| {
        let is_member = !view.dropped && !cohort.departed.contains(&view.id);
        let own_types = view.columns.iter().map(|column| column.data_type).collect();
        is_member && !view.is_judged() || view.standing == Standing::Changed(own_types)
    };
    is_of_format_3(cohort) && cohort.views.iter().any(|id| needs_them(&catalog.relations[id]))
}
