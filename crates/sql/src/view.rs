//! Plans for the queries of views.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::{LogicalPlan, TableSource};
use datafusion::sql::sqlparser::ast::Statement;
use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_catalog::{Catalog, Column, Relation};

use crate::Zone;
use crate::bind::{Table, Tables, bind_view, undefined_table};

/// A view's query, bound and typed, with its constants folded.
#[derive(Clone, Debug)]
pub struct PlannedView {
    /// Its columns are the view's, by position. The names inside it are unique.
    pub plan: LogicalPlan,
    pub columns: Vec<Column>,
    pub sources: BTreeMap<String, RelationId>,
}

/// The source of each scan in a view's plan.
#[derive(Debug)]
pub struct RelationSource(pub Arc<Relation>);

impl TableSource for RelationSource {
    fn schema(&self) -> SchemaRef {
        self.0.schema()
    }
}

/// Plans a view's query. The same input gives the same plan on every node.
///
/// Names mean the catalog's live relations, or what `sources` says for a view that exists.
pub fn plan_view(
    catalog: &Catalog,
    query: &str,
    sources: Option<&BTreeMap<String, RelationId>>,
    zone: Zone,
) -> Result<PlannedView> {
    plan(catalog, query, sources, zone, false)
}

/// The plan that a view of format 1 has its state from.
pub fn plan_view_of_format_1(
    catalog: &Catalog,
    query: &str,
    sources: Option<&BTreeMap<String, RelationId>>,
    zone: Zone,
) -> Result<PlannedView> {
    plan(catalog, query, sources, zone, true)
}

fn plan(
    catalog: &Catalog,
    query: &str,
    sources: Option<&BTreeMap<String, RelationId>>,
    zone: Zone,
    format_1: bool,
) -> Result<PlannedView> {
    let statements = crate::parse(query)?;
    let [Statement::Query(query)] = statements.as_slice() else {
        return Err(Code::SYNTAX_ERROR.error("a view is defined by one query"));
    };
    let mut tables = Sources { catalog, fixed: sources, used: BTreeMap::new() };
    let (plan, columns) = bind_view(query, &mut tables, zone, format_1)?;
    for (index, column) in columns.iter().enumerate() {
        if columns[..index].iter().any(|earlier| earlier.name == column.name) {
            let message = format!("column \"{}\" specified more than once", column.name);
            return Err(Code::DUPLICATE_COLUMN.error(message));
        }
    }
    Ok(PlannedView { plan, columns, sources: tables.used })
}

struct Sources<'a> {
    catalog: &'a Catalog,
    fixed: Option<&'a BTreeMap<String, RelationId>>,
    used: BTreeMap<String, RelationId>,
}

impl Tables for Sources<'_> {
    fn table(&mut self, schema: Option<&str>, name: &str) -> Result<Table> {
        if let Some(schema) = schema {
            return Err(Error::unsupported(format!("a view over {schema}.{name}")));
        }
        let relation = match self.fixed {
            None => self.catalog.find(name)?,
            Some(fixed) => {
                let relation = fixed.get(name).and_then(|id| self.catalog.relations.get(id));
                relation.ok_or_else(|| undefined_table(name))?
            }
        };
        self.used.insert(name.into(), relation.id);
        Ok(Table::of(relation, Arc::new(RelationSource(relation.clone()))))
    }

    fn ordinals(&mut self) -> Result<Arc<dyn TableSource>> {
        Err(Error::unsupported("generate_series in a view"))
    }
}
