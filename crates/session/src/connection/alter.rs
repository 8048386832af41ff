//! From an ALTER to the steps that the catalog takes.

use arrow::array::RecordBatch;
use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_catalog::{
    Alteration, Alterations, Catalog, Change, Check, Kind, Relation, Retention,
};
use tidemark_node::{types_after, used_columns};
use tidemark_sql::{Writer, allowing_for_zone};

use tidemark_sql::statement::Action;

/// The steps for a relation, and for the views that follow it.
pub fn plan(
    catalog: &Catalog,
    id: RelationId,
    actions: &[Action],
    writer: &Writer,
) -> Result<Alterations> {
    let mut planner = Planner { catalog: catalog.clone(), planned: Alterations::default() };
    // As in PostgreSQL, a drop never takes what its own statement adds.
    let adds = |name| {
        actions
            .iter()
            .any(|it| matches!(it, Action::AddColumn { column, .. } if &column.name == name))
    };
    let mut ordered = Vec::from_iter(actions);
    ordered.sort_by_key(|it| match *it {
        Action::DropColumn { name, .. } => !adds(name),
        other => !matches!(other, Action::DropCheck { .. }),
    });
    for action in ordered {
        check_is_no_forgotten_key(planner.catalog.get(id)?, action, actions)?;
        for step in steps_of(planner.catalog.get(id)?, action, writer)? {
            planner.take(id, step)?;
        }
    }
    // A check may not take a column's new type.
    let table = planner.catalog.get(id)?;
    writer.check(table, &RecordBatch::new_empty(table.schema()))?;
    Ok(planner.planned)
}

/// Skipping a name that may be the key's would leave the key, and later rows would replace each other.
/// One that the statement gives to a check is taken for a check's.
fn check_is_no_forgotten_key(table: &Relation, action: &Action, all: &[Action]) -> Result<()> {
    let Action::DropCheck { name, if_exists: true } = action else { return Ok(()) };
    let adds = |it: &Action| matches!(it, Action::AddCheck { name: Some(new), .. } if new == name);
    let is_known = !matches!(table.kind, Kind::Keyed { .. }) || table.design.knows_key_name;
    if is_known || table.find_check(name).is_ok() || all.iter().any(adds) {
        return Ok(());
    }
    Err(Code::NOT_SUPPORTED.error(format!(
        "\"{name}\" may be the primary key of {}, which cannot be dropped, and whose name an earlier \
         release has not kept; to replace a check, drop and add it in one ALTER TABLE",
        table.name
    )))
}

/// A new table with its defaults and checks.
pub fn new_table(table: &Relation, rules: &[Action], writer: &Writer) -> Result<Relation> {
    let mut table = allowing_for_zone(table.clone(), writer.zone);
    for rule in rules {
        for step in steps_of(&table, rule, writer)? {
            table = table.altered(step)?;
        }
    }
    Ok(Relation { schema_version: 0, ..table })
}

/// Why an action does nothing, if its IF EXISTS or IF NOT EXISTS applies.
pub fn reason_to_skip(table: &Relation, action: &Action) -> Option<Error> {
    match action {
        Action::AddColumn { column, if_not_exists: true, .. } => {
            let added = table.altered(Alteration::AddColumn(column.clone(), None));
            added.err().filter(|error| error.code == Code::DUPLICATE_COLUMN)
        }
        Action::DropColumn { name, if_exists: true } => table.position_of(name).err(),
        Action::DropCheck { name, if_exists: true } => table.find_check(name).err(),
        _ => None,
    }
}

fn steps_of(table: &Relation, action: &Action, writer: &Writer) -> Result<Vec<Alteration>> {
    use Alteration::*;
    Ok(vec![match action.clone() {
        Action::DropCheck { name, .. } if table.may_name_key(&name) => {
            return Err(Error::unsupported("dropping a primary key"));
        }
        _ if reason_to_skip(table, action).is_some() => return Ok(Vec::new()),
        Action::Rename(name) => Rename(name),
        Action::RenameColumn(old, new) => RenameColumn(table.position_of(&old)?, new),
        Action::AddColumn { column, default: None, .. } => AddColumn(column, None),
        Action::AddColumn { column, default: Some(sql), .. } => {
            let default = SetDefault(table.columns.len(), writer.define_default(&sql, &column)?);
            let earlier = writer.value_of_default(&sql, &column)?;
            return Ok(vec![AddColumn(column, earlier), default]);
        }
        Action::DropColumn { name, .. } => DropColumn(table.position_of(&name)?),
        Action::SetType(name, data_type) => Widen(table.position_of(&name)?, data_type),
        Action::SetDefault(name, sql) => {
            let at = table.position_of(&name)?;
            SetDefault(
                at,
                sql.map_or(Ok(None), |it| writer.define_default(&it, &table.columns[at]))?,
            )
        }
        Action::SetRequired(name, is_required) => {
            SetRequired(table.position_of(&name)?, is_required)
        }
        Action::AddCheck { name, sql, is_valid } => {
            AddCheck(Check { is_valid, ..writer.define_check(table, name.as_deref(), &sql)? })
        }
        Action::SetDigits(name, digits) => SetDigits(table.position_of(&name)?, digits),
        Action::ValidateCheck(name) => ValidateCheck(name),
        Action::DropCheck { name, .. } => DropCheck(name),
        Action::SetColdAfter(age) => SetColdAfter(age),
        Action::SetRetention(retention) => {
            let new = allowing_for_zone(Relation { retention, ..table.clone() }, writer.zone);
            SetRetention(new.retention.unwrap_or(Retention::FOREVER))
        }
    }])
}

struct Planner {
    /// As the steps so far leave it.
    catalog: Catalog,
    planned: Alterations,
}

impl Planner {
    fn take(&mut self, id: RelationId, step: Alteration) -> Result<()> {
        let readers = self.catalog.defined().filter(|view| view.sources().contains(&id));
        let own =
            Alterations { steps: vec![(id, step)], readers: readers.map(|it| it.id).collect() };
        let after = self.catalog.altered(Change::Alter(own.clone()))?;
        let before = std::mem::replace(&mut self.catalog, after.clone());
        self.planned.steps.extend(own.steps);
        self.planned.readers.extend(&own.readers);
        let (old, new) = (&before.relations[&id], &after.relations[&id]);
        let changed = old.changed_in(new);
        for view in own.readers.iter().filter(|_| !changed.is_empty()) {
            let view = &before.relations[view];
            // A view of an earlier release may have a query that is now refused.
            let used = used_columns(&before, view, id).unwrap_or_else(|_| changed.clone());
            let Some(&at) = used.intersection(&changed).next() else { continue };
            let refusal = || {
                Code::DEPENDENT_OBJECTS.error(format!(
                    "cannot drop or change column \"{}\" of {} because materialized view {} \
                     depends on it; replace or drop that view first",
                    old.columns[at].name, old.name, view.name
                ))
            };
            let types = types_after(&before, &after, view.id);
            let types = types.filter(|_| !new.design.hidden.contains(&at)).ok_or_else(refusal)?;
            for (position, wider) in types.into_iter().enumerate() {
                // Another of its sources may have widened it already.
                let own = self.catalog.relations[&view.id].columns[position].data_type;
                if wider != view.columns[position].data_type && wider != own && own.widens_to(wider)
                {
                    self.take(view.id, Alteration::Widen(position, wider))?;
                }
            }
        }
        Ok(())
    }
}
