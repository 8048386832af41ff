//! A stream's objects, as users are told of them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Cut, Epoch, Result, Timestamp};
use tidemark_catalog::Relation;

use super::naming::Naming;
use super::object::{Bounded, Object};
use super::plan::instant_of;
use super::tombstones::Buried;
use crate::expiry::time_column;
use crate::guests::guests_of;
use crate::region::Region;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    pub namings: Vec<Naming>,
    pub objects: Vec<Listed>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub url: String,
    /// An index into its listing's namings.
    pub naming: usize,
    pub rows: u64,
    pub bytes: u64,
    /// The least and greatest value of the time column.
    pub times: Option<(Timestamp, Timestamp)>,
    /// It may have rows that were deleted or truncated, and is yet to be written again.
    pub has_deleted_rows: bool,
    /// The first and last write that it has rows of, unless those have moved here.
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub writes: Option<[tidemark_base::Position; 2]>,
}

impl Region {
    /// The objects that hold a stream's rows, but for those whose times are all unwanted. Blocks.
    pub fn cold_objects(
        &self,
        stream: &Relation,
        cut: &Cut,
        wanted: &RangeInclusive<i64>,
    ) -> Result<Listing> {
        let contents = self.contents.lock();
        let Some(list) = self.hold_list(&contents.tail, stream.id) else {
            return Ok(Listing::default());
        };
        let buried = Buried::of(self.id, &contents.tail, stream.id);
        // The log has yet to turn these into tombstones.
        let is_undecided = |id| contents.tail.intents.is_deleting(id, cut);
        let is_undecided = is_undecided(stream.id) || is_undecided(guests_of(stream.id));
        drop(contents);

        let times = |holds_guests, bounds: &Bounded| {
            let table = if holds_guests { guests_of(stream.id) } else { stream.id };
            let (low, high) = bounds.of(time_column(stream, table)?)?;
            Some((instant_of(stream, low), instant_of(stream, high)))
        };
        let is_wanted = |holds_guests, bounds: &Bounded| {
            times(holds_guests, bounds)
                .is_none_or(|(low, high)| *wanted.start() <= high.0 && low.0 <= *wanted.end())
        };
        let mut objects = list.objects.read(|it| is_wanted(it.holds_guests, &it.bounds))?;
        let (stale, start) = (buried.stale(&objects, Epoch(u64::MAX)), stream.start_in(self.id));
        objects.retain(|it| it.last > start && is_wanted(it.holds_guests, &it.bounds));
        let listed = |object: &Arc<Object>| Listed {
            url: list.url(object.name),
            naming: object.naming as usize,
            rows: object.rows as u64,
            writes: (!object.holds_guests).then_some([object.first, object.last]),
            bytes: object.trailer.object_bytes(),
            times: times(object.holds_guests, &object.bounds),
            has_deleted_rows: is_undecided || object.first <= start || stale.contains(&object.name),
        };
        Ok(Listing { namings: list.namings.clone(), objects: objects.iter().map(listed).collect() })
    }
}
