//! A view whose retention an upgrade lengthens.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::codec::{Payload, to_vec};
use tidemark_views::Planner;

use crate::expiry::{pass, put};
use crate::life::world_with;

const DAY_MINUTES: i64 = 1440;

#[test]
fn a_lengthened_view_and_its_reader_take_late_rows_but_none_for_a_group_that_was_swept() {
    let sums = "SELECT bucket, sum(team) AS total FROM t GROUP BY 1";
    let views = [("month", Some(30 * 1440), sums), ("whole", None, "SELECT sum(total) FROM month")];
    let mut world = world_with(&views);
    let (stored, month) = (to_vec(&Duration::from_secs(30 * 86_400)), world.engine.id("month"));
    let view = Arc::make_mut(world.engine.catalog.relations.get_mut(&month).unwrap());
    view.retention = Some(Payload { bytes: &stored, version: 3 }.split().unwrap().0);
    world.engine.planner = Planner::default();

    let [swept, kept] = [2, 12].map(|minutes| minutes - 30 * DAY_MINUTES);
    put(&mut world, 1, 1, swept);
    put(&mut world, 2, 10, kept);
    pass(&mut world, 10);
    world.engine.catalog = world.engine.catalog.successor();
    world.engine.catalog.lengthen_old_retentions(world.engine.now, &[]);
    pass(&mut world, 10);
    put(&mut world, 3, 100, swept);
    put(&mut world, 4, 1000, kept);
    pass(&mut world, 1);
    let shown = world.show("month");
    assert!(shown.ends_with("1010") && !shown.contains(", "), "{shown}");
    assert_eq!(world.show("whole"), "1011");
}
