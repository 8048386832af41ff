//! The names of the writes that a backup has, so that none is saved again after a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, ListArray, RecordBatch, StringArray, UInt64Array};
use arrow::datatypes::{UInt32Type, UInt64Type};
use itertools::Itertools;
use tidemark_base::{Error, GroupId, RegionId, RelationId, Result};
use tidemark_catalog::Catalog;
use tidemark_cluster::Unanswered;
use tidemark_storage::{
    NAME_SLACK, NAMES_PER_ENTRY, NamesThrough, SavedNames, Tables, adopt_names_entry,
    drop_tables_entry,
};

use crate::Backups;

/// Gives the names in batches, without those whose tables are all gone.
pub fn read(
    names: &NamesThrough,
    catalog: &Catalog,
    emit: &mut dyn FnMut(RecordBatch) -> Result<()>,
) -> Result<()> {
    let mut waiting = Vec::new();
    names.visit(|names| {
        if names.tables.is_empty() || names.tables.iter().any(|id| catalog.get(*id).is_ok()) {
            waiting.push(names);
        }
        match waiting.len() {
            NAMES_PER_ENTRY => emit(to_rows(&std::mem::take(&mut waiting))?),
            _ => Ok(()),
        }
    })?;
    emit(to_rows(&waiting)?)
}

fn to_rows(names: &[SavedNames]) -> Result<RecordBatch> {
    let numbers = |of: fn(&SavedNames) -> Option<u64>| {
        Arc::new(names.iter().map(of).collect::<UInt64Array>()) as ArrayRef
    };
    let tables = names.iter().map(|it| Some(it.tables.iter().map(|id| Some(id.0))));
    RecordBatch::try_from_iter([
        ("name", Arc::new(StringArray::from_iter_values(names.iter().map(|it| &it.stem))) as _),
        ("first", numbers(|it| Some(it.numbers?.0))),
        ("last", numbers(|it| Some(it.numbers?.1))),
        ("tables", Arc::new(ListArray::from_iter_primitive::<UInt32Type, _, _>(tables))),
        ("retention_us", numbers(|it| it.retention.as_micros().try_into().ok())),
        ("rows", numbers(|it| it.tables.rows().map(u64::from))),
    ])
    .map_err(Error::internal)
}

/// `None` if the rows are not as [`to_rows`] makes them.
pub fn from_rows(rows: &RecordBatch) -> Option<Vec<SavedNames>> {
    let [stems, first, last, tables, retention, counts @ ..] = rows.columns() else { return None };
    let counts = match counts {
        // Before format 4.
        [] => UInt64Array::new_null(rows.num_rows()),
        [counts] => counts.as_primitive_opt::<UInt64Type>()?.clone(),
        _ => return None,
    };
    let [first, last, retention] =
        [first, last, retention].map(|it| it.as_primitive_opt::<UInt64Type>());
    let (stems, tables) = (stems.as_string_opt::<i32>()?, tables.as_list_opt::<i32>()?);
    let columns = itertools::izip!(stems, first?, last?, tables.iter(), retention?, &counts);
    let names = columns.map(|(stem, first, last, tables, retention, count)| {
        let count = count.map(u32::try_from).transpose().ok()?;
        let tables = tables?;
        let tables = tables.as_primitive_opt::<UInt32Type>()?.values();
        Some(SavedNames {
            stem: stem?.into(),
            numbers: first.zip(last),
            tables: Tables::new(tables.iter().map(|id| RelationId(*id)), count),
            retention: Duration::from_micros(retention?),
        })
    });
    names.collect()
}

impl Backups {
    /// Gives each name to the region that its producer has in this cluster. A repeat does no harm.
    pub(crate) async fn adopt_names(&self, names: Vec<SavedNames>) -> Result<()> {
        let mut by_region = BTreeMap::<RegionId, Vec<_>>::new();
        for mut names in names {
            // The first write after the restore moves the region's clock by a whole step.
            names.retention += NAME_SLACK;
            by_region.entry(self.node.route_of(names.producer())?.region).or_default().push(names);
        }
        let (catalog, now) = (self.node.known_catalog(), self.node.log_time()?);
        for (region, names) in by_region {
            // A name ends with the last of its tables, so the region must know which are gone.
            let tables = names.iter().flat_map(|names| names.tables.iter().copied());
            let dropped: BTreeSet<_> = tables.filter(|id| catalog.was_dropped(*id)).collect();
            let dropped =
                (!dropped.is_empty()).then(|| drop_tables_entry(&Vec::from_iter(dropped)));
            let entries =
                names.chunks(NAMES_PER_ENTRY).map(|some| adopt_names_entry(some.into(), now));
            let entries = dropped.into_iter().chain(entries).collect_vec();
            let logged = self.node.cluster()?.propose(GroupId::Region(region), &entries).await;
            logged.map_err(Unanswered::of_write)?;
        }
        Ok(())
    }
}
