//! `system.cold_objects`. A large cluster has millions, so the replicas apply a query's conditions.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, StringBuilder};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Epoch, GroupId, RegionId, RelationId, Result, WriteAt, env};
use tidemark_storage::{Listing, Value};

use super::CATCH_UP_WITHIN;
use crate::Node;
use crate::system::{Conditions, numbers, texts};

/// About what a listed object takes on its way to becoming a row.
const LISTED_BYTES: usize = 1 << 10;
/// A node may list this many times its regions' share of the objects that fit in memory.
const MAX_SKEW: usize = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct ListObjects {
    epoch: Epoch,
    regions: Vec<RegionId>,
    conditions: Conditions,
    max_objects: usize,
}

pub(super) type Listings = Vec<(RelationId, RegionId, Listing)>;

fn check_count(objects: usize, max_objects: usize) -> Result<()> {
    let message = "there are too many cold objects to list at once; add conditions on \
                   table_name, region_id, min_time or max_time";
    if objects > max_objects { Err(Code::OUT_OF_MEMORY.error(message)) } else { Ok(()) }
}

/// Those of a stored default, whose text is our own.
fn elements(array: &str) -> Vec<Option<String>> {
    let all = tidemark_sql::value::array::split_text(array).unwrap_or_default();
    all.iter().map(|it| Some(String::from_utf8_lossy(it.as_ref()?).into_owned())).collect()
}

impl Node {
    pub(crate) async fn cold_objects(&self, conditions: &Conditions) -> Result<Vec<ArrayRef>> {
        let snapshot = self.snapshot(&[]).await?;
        let (epoch, all) = (snapshot.epoch, 0..snapshot.record().ends.len() as u32);
        let all = all.filter(|&id| conditions.admit("region_id", Value::Int(id.into())));
        let all = Vec::from_iter(all.map(RegionId));
        let (count, fitting) = (all.len(), self.budgets.queries.limit_bytes() / LISTED_BYTES);
        let ask = |regions: Vec<_>| {
            let max_objects = fitting.min(fitting * MAX_SKEW * regions.len() / count);
            ListObjects { epoch, regions, conditions: conditions.clone(), max_objects }
        };
        let listings = self.ask_replicas(all, |id| GroupId::Region(*id), ask).await?;
        check_count(listings.iter().flatten().map(|it| it.2.objects.len()).sum(), fitting)?;
        // An object may be newer than the first snapshot, and lack a column that it has.
        let catalog = self.snapshot(&[]).await?.catalog.clone();
        let (mut rows, mut select_lists) = (Vec::new(), StringBuilder::new());
        let (mut filters, mut have_deleted_rows) = (StringBuilder::new(), Vec::new());
        for (stream, region, Listing { namings, objects }) in listings.iter().flatten() {
            let Ok(stream) = catalog.get(*stream) else { continue };
            let lists =
                Vec::from_iter(namings.iter().map(|naming| naming.select_list(stream, elements)));
            select_lists.extend(objects.iter().map(|object| Some(&lists[object.naming])));
            let cutoffs = Vec::from_iter(stream.cutoffs(snapshot.pinned_at));
            let generation = |position| stream.generation_of(WriteAt { region: *region, position });
            for object in objects {
                let own = object.writes.map(|writes| writes.map(generation));
                let own = own.unwrap_or([0, stream.former_retentions.len()]);
                let [of_first, of_last] = own.map(|it| cutoffs.get(it).copied());
                filters.append_value(namings[object.naming].row_filter(stream, of_last));
                // No condition on its columns tells the rows of two generations apart.
                let is_mixed =
                    of_first != of_last && object.times.is_some_and(|it| Some(it.0) < of_first);
                have_deleted_rows.push(object.has_deleted_rows || is_mixed);
            }
            rows.extend(objects.iter().map(|object| (&stream.name, region, object)));
        }
        let times = rows.iter().map(|(.., object)| object.times);
        Ok(vec![
            texts(&rows, |(table, ..)| Some(table.to_string())),
            numbers(&rows, |(_, region, _)| region.0.into()),
            texts(&rows, |(.., object)| Some(object.url.clone())),
            numbers(&rows, |(.., object)| object.rows),
            numbers(&rows, |(.., object)| object.bytes),
            Arc::new(times.clone().map(|times| Some(times?.0.0)).collect::<Int64Array>()),
            Arc::new(times.map(|times| Some(times?.1.0)).collect::<Int64Array>()),
            Arc::new(BooleanArray::from(have_deleted_rows)),
            Arc::new(select_lists.finish()),
            Arc::new(filters.finish()),
        ])
    }

    pub(super) async fn list_own_objects(self: Arc<Self>, asked: ListObjects) -> Result<Listings> {
        let ListObjects { epoch, regions, conditions, max_objects } = asked;
        let snapshot = self.snapshot_held(epoch).await?;
        let streams = snapshot.catalog.live().filter(|table| {
            table.is_stream() && conditions.admit("table_name", Value::Text(table.name.clone()))
        });
        let streams = Vec::from_iter(streams.cloned());
        let [least, greatest] = ["min_time", "max_time"].map(|name| conditions.range(name));
        let times = *least.start().max(greatest.start())..=*least.end().min(greatest.end());
        let (mut listings, mut objects) = (Listings::new(), 0);
        for id in regions {
            let (group, cut) = (GroupId::Region(id), snapshot.record().cut(id));
            self.cluster()?.reach(group, cut.reach(), CATCH_UP_WITHIN).await?;
            for stream in &streams {
                let (region, table) = (self.replicas.region(id)?, stream.clone());
                let (cut, times) = (cut.clone(), times.clone());
                let listing =
                    env::blocking(move || region.cold_objects(&table, &cut, &times)).await;
                let listing = self.replicas.watch_for_damage(group, listing)?;
                objects += listing.objects.len();
                check_count(objects, max_objects)?;
                listings.extend((!listing.objects.is_empty()).then_some((stream.id, id, listing)));
            }
        }
        Ok(listings)
    }
}
