//! The time zones that a new relation's retention must allow for.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use tidemark_base::{Result, Timestamp};
use tidemark_catalog::{Catalog, ColumnType, Kind, Relation};

use crate::functions::Kernel;
use crate::value::{MICROS_PER_SECOND, SECONDS_PER_DAY};
use crate::{Function, Zone, plan_view};

/// No zone keeps an offset for less.
const WEEK_SECONDS: usize = 7 * SECONDS_PER_DAY as usize;
const YEAR_SECONDS: i64 = 366 * SECONDS_PER_DAY;
/// The zones' rules go back no further.
const MAX_PAST_SECONDS: u64 = 200 * YEAR_SECONDS as u64;
/// A zone that comes from a column may be the furthest west or east, and its clocks may change.
const OFFSET_HOURS: [i32; 2] = [-13, 14];

/// The relation, with a retention under which no row expires early for someone in this zone.
pub fn allowing_for_zone(relation: Relation, zone: Zone) -> Relation {
    allowing_at(relation, zone, Timestamp::now())
}

fn allowing_at(mut relation: Relation, zone: Zone, now: Timestamp) -> Relation {
    let Some(retention) = relation.retention else { return relation };
    let now = now.0 / MICROS_PER_SECOND;
    let oldest = now - retention.length().as_secs().min(MAX_PAST_SECONDS) as i64;
    let weeks = (oldest - YEAR_SECONDS..now + 2 * YEAR_SECONDS).step_by(WEEK_SECONDS);
    let offsets = weeks.map(|time| zone.offset_at(time));
    relation.allow_for_offsets(offsets.clone().min().unwrap_or(0), offsets.max().unwrap_or(0));
    relation
}

/// The same for a view, in its creator's zone. Local times may also be of any zone that its query
/// converts to, or that of a view under it.
pub fn allowing_for_zones_of_view(view: Relation, catalog: &Catalog, zone: Zone) -> Relation {
    let mut zones = vec![zone];
    if view.retention.is_some() && view.has_local_times() {
        let sources = catalog.with_sources(view.sources());
        for relation in sources.iter().map(|id| &*catalog.relations[id]).chain([&view]) {
            // A view of an earlier release may have a query that is now refused.
            _ = add_local_zones(relation, catalog, &mut zones);
        }
    }
    zones.into_iter().fold(view, allowing_for_zone)
}

fn add_local_zones(view: &Relation, catalog: &Catalog, zones: &mut Vec<Zone>) -> Result<()> {
    let Kind::View { query, sources } = &view.kind else { return Ok(()) };
    let own = view.time_zone.as_deref().map_or(Ok(Zone::UTC), Zone::parse)?;
    let plan = plan_view(&catalog.as_seen_by(view), query, Some(sources), own)?.plan;
    let mut note = |part: &Expr| {
        if let Some(Function { kernel: Kernel::Cast { zone, .. }, returns }) = Function::of(part)
            && matches!(returns, ColumnType::Timestamp | ColumnType::Date)
            && !zones.contains(&zone)
        {
            zones.push(zone);
        }
        if Function::of(part).is_some_and(|function| function.kernel == Kernel::InNamedZone) {
            zones.extend(OFFSET_HOURS.map(|hours| Zone::Fixed { seconds_east: hours * 3600 }));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut note)))
        .map(drop)
        .map_err(crate::error)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use chrono::{DateTime, Days, Months};
    use tidemark_catalog::Column;

    use super::*;
    use crate::value::{ALL_FIELDS, parse_interval, parse_retention};

    const HOUR_US: i64 = 3600 * MICROS_PER_SECOND;
    /// The start of 2027. The next year is a leap year.
    const CREATED: Timestamp = Timestamp(1_798_761_600 * MICROS_PER_SECOND);

    fn table(data_type: ColumnType, interval: &str, zone: Zone) -> Relation {
        let columns = vec![Column::new("ts", data_type, true)];
        let table = Relation::new("t", columns, Kind::Stream { shard_by: None });
        let retention = Some(parse_retention(interval).unwrap());
        allowing_at(Relation { time_column: Some(0), retention, ..table }, zone, CREATED)
    }

    /// `now - interval`, as PostgreSQL counts it in a zone.
    fn before(mut now: i64, interval: &str, zone: Zone) -> i64 {
        let interval = parse_interval(interval, ALL_FIELDS).unwrap();
        let steps = [(interval.months as u32, 0), (0, interval.days as u64)];
        for (months, days) in steps.into_iter().filter(|step| *step != (0, 0)) {
            let local = DateTime::from_timestamp_micros(zone.to_local(now).unwrap()).unwrap();
            let local = local - Months::new(months) - Days::new(days);
            now = zone.to_instant(local.timestamp_micros()).unwrap();
        }
        now - interval.nanoseconds / 1000
    }

    #[test]
    fn no_row_expires_while_it_is_within_its_interval() {
        let zones =
            ["UTC", "America/Los_Angeles", "Europe/London", "Australia/Lord_Howe", "-03:30"];
        let intervals = ["90 minutes", "1 day", "1 month", "2 months 3 days", "1 year", "7 years"];
        for zone in zones.map(|name| Zone::parse(name).unwrap()) {
            for interval in intervals {
                let [zoned, local] = [ColumnType::TimestampTz, ColumnType::Timestamp]
                    .map(|data_type| table(data_type, interval, zone));
                for now in (0..2 * 366 * 24).map(|hour| CREATED.0 + hour * HOUR_US + HOUR_US / 4) {
                    let newest_expired = |it: &Relation| it.cutoff(Timestamp(now)).unwrap().0 - 1;
                    let local = zone.to_instant(newest_expired(&local)).unwrap();
                    let newest = newest_expired(&zoned).max(local);
                    assert!(newest <= before(now, interval, zone), "{zone:?}, {interval}, {now}");
                }
            }
        }
    }

    #[test]
    fn rows_are_kept_no_longer_than_that_takes() {
        use ColumnType::{Date, Timestamp, TimestampTz};
        for (data_type, interval, zone, hours) in [
            (TimestampTz, "90 days", "UTC", 90 * 24),
            (TimestampTz, "1 month", "UTC", 31 * 24),
            (TimestampTz, "1 year", "Asia/Tokyo", 366 * 24),
            (TimestampTz, "7 years", "UTC", 2557 * 24),
            (TimestampTz, "1 day", "Europe/Oslo", 25),
            (TimestampTz, "24 hours", "Europe/Oslo", 24),
            (Timestamp, "1 hour", "UTC", 1),
            (Timestamp, "1 hour", "America/Los_Angeles", 9),
            (Timestamp, "1 day", "Europe/Oslo", 24),
            (Date, "1 day", "Asia/Tokyo", 24),
        ] {
            let retention = table(data_type, interval, Zone::parse(zone).unwrap()).retention;
            let expected = Duration::from_secs(hours * 3600);
            assert_eq!(retention.unwrap().length(), expected, "{interval} in {zone}");
        }
    }
}
