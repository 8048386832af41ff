//! Updates that Debezium sends again, as it does after a crash.
//!
//! One that lacks a long value cannot be applied once its row has been deleted. It need not be, if
//! the source has read it before: the partition then has an earlier update with its key and its
//! position in the origin's log.

use std::collections::{BTreeSet, HashMap};

use tidemark_base::Result;
use tidemark_catalog::Source;

use crate::topic::{Record, Topic};

/// The search goes back by the first number of offsets, and then by ever more, up to the second.
const SEARCHED_OFFSETS: (u64, u64) = (1000, 1_000_000);

/// The offsets of such updates, each with its partition.
pub type Repeats = BTreeSet<(i32, i64)>;

/// Those among some fetched records, as far as they are found in the search for the first.
/// `position` gives an update's.
pub async fn find(
    records: &[Record],
    (source, topic): (&Source, &Topic),
    position: impl Fn(&Record) -> Option<i64>,
) -> Result<Repeats> {
    let (first, mut found) = (&records[0], Repeats::new());
    if position(first).is_none() {
        return Ok(found);
    }
    let own = || records.iter().filter(|it| it.partition == first.partition);
    let mut sought = HashMap::<_, HashMap<_, Vec<_>>>::new();
    for (record, at) in own().filter_map(|it| Some((it, position(it)?))) {
        sought.entry(record.key.as_deref()).or_default().entry(at).or_default().push(record.offset);
    }
    let (partition, end) = (first.partition as u32, first.offset as u64);
    let compare = |earlier: &Record, found: &mut Repeats| {
        let equal = sought.get(&earlier.key.as_deref()).and_then(|it| it.get(&position(earlier)?));
        let later = equal.into_iter().flatten().filter(|it| **it > earlier.offset);
        if !source.unwanted.contains(partition, earlier.offset as u64) {
            found.extend(later.map(|it| (earlier.partition, *it)));
        }
    };
    own().for_each(|it| compare(it, &mut found));
    let start = source.offset(partition, &topic.starts([partition]).await?).next;
    let (start, mut to) = (start.max(end.saturating_sub(SEARCHED_OFFSETS.1)), end);
    while start < to && !found.contains(&(first.partition, first.offset)) {
        let from = start.max(to.saturating_sub(SEARCHED_OFFSETS.0 + end - to));
        let see = |it: &Record| {
            compare(it, &mut found);
            false
        };
        topic.find(source.topic_id, (partition, from..to), see).await?;
        to = from;
    }
    Ok(found)
}
