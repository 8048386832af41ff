//! Returning a region to an earlier epoch, after a loss of data.

use tidemark_base::{Code, Decision, Ordinals, RelationId, WriteAt};
use tidemark_storage::{
    Heritage, Intent, Rewind, SavedNames, Tables, adopt_names_entry, decide_entry, halt_entry,
    intend_entry, rewind_entry, settle_entry, split_entry, watch_names_entry,
};

use super::*;

const KEPT: Epoch = Epoch(5);
const RECOVERY: u64 = 7;

fn with_keyed_row(mut write: WriteBuilder) -> WriteBuilder {
    let owners = catalog().find("owners").unwrap().clone();
    let row = RecordBatch::try_new(owners.schema(), vec![Arc::new(Int64Array::from(vec![1]))]);
    write.push(&owners, Op::Insert, &row.unwrap()).unwrap();
    write
}

impl Replica {
    pub(super) fn rewind(&mut self, end: Position, stuck: &[RelationId]) {
        self.apply(halt_entry(RECOVERY, None));
        self.apply(rewind_entry(Rewind {
            recovery: RECOVERY,
            region: REGION,
            epoch: KEPT,
            end,
            stuck: stuck.iter().copied().collect(),
            resumes_at: KEPT.next_era(),
            ..Rewind::default()
        }));
    }

    fn accept(&mut self, ids: std::ops::Range<i64>, name: &str) {
        self.save(guarded(numbered(ids)), Some(name));
        self.apply(settle_entry(self.applied(), &[]));
    }

    fn delete(&mut self, position: Position, epoch: Epoch) {
        let rows = Arc::new([(WriteAt { region: REGION, position }, Ordinals::all())].into());
        let (table, read_at, deadline) = (self.table().id, Timestamp(0), Timestamp(100));
        self.apply(intend_entry(Intent { table, rows, read_at, deadline }));
        let enacted = vec![(self.applied(), epoch)];
        self.apply(decide_entry(Decision { enacted, pinned_at: Timestamp(epoch.0 as i64) }));
    }

    fn has_name(&mut self, name: &str) -> bool {
        self.save(numbered(0..0), Some(name)) == Outcome::Duplicate
    }

    fn stuck_after(&self, end: Position) -> Vec<RelationId> {
        self.region.salvage().stuck_after(KEPT, end).collect()
    }
}

#[test]
fn later_guarded_writes_go_with_their_names_and_later_deletions_are_undone() {
    for is_flushed in [false, true] {
        let mut replica = Replica::new();
        (0..2).for_each(|id| _ = replica.save(numbered(id..id + 1), None));
        replica.accept(2..3, "p:1");
        replica.delete(Position(1), KEPT);
        let end = replica.applied();
        replica.accept(3..4, "p:2");
        replica.delete(Position(2), KEPT.next());
        replica.save(numbered(4..5), Some("p:3"));
        replica.save(guarded(numbered(5..6)), Some("p:4"));
        if is_flushed {
            replica.flush();
        }
        assert_eq!((replica.ids(), replica.stuck_after(end)), (vec![2, 3, 4, 5], vec![]));

        replica.rewind(end, &[]);
        let again = replica.region.pin(replica.region.stats().flushed.max(end), 1 << 20).unwrap();
        assert!(again.writes.iter().all(|write| !write.guarded));
        assert_eq!(replica.ids(), [1, 2, 4]);
        replica.flush();
        replica.restart();
        assert_eq!(replica.ids(), [1, 2, 4]);
        let names = ["p:1", "p:2", "p:3", "p:4"];
        assert_eq!(names.map(|name| replica.has_name(name)), [true, false, true, false]);
        assert_eq!(names.map(|name| replica.has_name(name)), [true; 4]);
    }
}

#[test]
fn only_the_revoked_writes_go_and_spared_deletions_stay() {
    let mut replica = Replica::new();
    (0..2).for_each(|id| _ = replica.save(numbered(id..id + 1), None));
    replica.accept(2..3, "p:1");
    replica.accept(3..4, "p:2");
    replica.delete(Position(1), KEPT.next());
    replica.delete(Position(2), KEPT.next());
    let (end, revoked, spared) = (replica.applied(), vec![Position(3)], vec![Position(9)]);
    replica.apply(halt_entry(RECOVERY, None));
    let rewind = Rewind { recovery: RECOVERY, region: REGION, epoch: KEPT, ..Rewind::default() };
    replica.apply(rewind_entry(Rewind { end, revoked, spared, ..rewind }));
    assert_eq!(replica.ids(), [0, 3]);
    assert_eq!(["p:1", "p:2"].map(|name| replica.has_name(name)), [false, true]);
}

#[test]
fn an_erased_write_goes_with_its_name_though_a_replica_has_flushed_it() {
    for is_flushed in [false, true] {
        let mut replica = Replica::new();
        let (events, owners) = (replica.table().id, catalog().find("owners").unwrap().id);
        replica.save(numbered(0..1), Some("p:1"));
        replica.save(with_keyed_row(numbered(1..2)), Some("p:2"));
        let end = replica.applied();
        let erased = vec![(end, [events, owners].into(), replica.region.name_at(end))];
        if is_flushed {
            replica.flush();
            assert_eq!(replica.region.name_at(end), None);
            assert_eq!(replica.region.salvage().companions, [(events, owners)].into());
        }
        replica.apply(halt_entry(RECOVERY, None));
        let rewind = Rewind { recovery: RECOVERY, region: REGION, ..Rewind::default() };
        replica.apply(rewind_entry(Rewind { end, erased, ..rewind }));
        assert_eq!(replica.ids(), [0]);
        assert_eq!(["p:1", "p:2"].map(|name| replica.has_name(name)), [true, false]);
    }
}

#[test]
fn a_miss_outlasts_a_flush_and_none_slips_past_a_recovery() {
    let mut replica = Replica::new();
    let table = replica.table().id;
    let miss = |replica: &mut Replica, read_at| {
        let mut write = numbered(0..1).finish();
        write.misses.insert((table, read_at));
        replica.propose(&entries(&write, None, 1000 + replica.applied().0)).map_err(|it| it.code)
    };
    miss(&mut replica, KEPT.next()).unwrap();
    replica.flush();
    replica.restart();
    let salvage = replica.region.salvage();
    assert_eq!((salvage.misses, salvage.follows), ([(table, KEPT.next())].into(), KEPT.next()));

    replica.apply(halt_entry(RECOVERY, None));
    assert_eq!(miss(&mut replica, KEPT.next()), Err(Code::RETRY));
    replica.rewind(replica.applied(), &[]);
    assert_eq!(miss(&mut replica, KEPT.next()), Err(Code::RETRY));
    miss(&mut replica, KEPT.next_era()).unwrap();
}

#[test]
fn no_row_of_a_lost_catalog_stays_where_a_restore_may_use_its_ids() {
    let mut replica = Replica::new();
    replica.apply(halt_entry(RECOVERY, None));
    replica.save(numbered(0..1), None);
    let blank_until = Some(replica.catalog.version.next_era());
    replica.apply(rewind_entry(Rewind { recovery: RECOVERY, blank_until, ..Rewind::default() }));
    assert_eq!(replica.save(numbered(1..2), None), Outcome::TableDropped);
    assert_eq!(replica.ids(), [0; 0]);
}

#[test]
fn a_halted_region_takes_no_verdict_and_a_late_halt_changes_nothing() {
    let mut replica = Replica::new();
    replica.save(guarded(numbered(0..1)), None);
    replica.apply(halt_entry(RECOVERY, Some(Position(1))));
    replica.apply(halt_entry(RECOVERY, Some(Position(2))));
    replica.apply(settle_entry(Position(1), &[]));
    replica.flush();
    let salvage = replica.region.salvage();
    assert_eq!((salvage.whole_through, salvage.flushed), (Some(Position(1)), Position(0)));
    assert!(replica.region.needs_settling(Position(1)) && replica.region.is_out_of_step(KEPT));
    assert_eq!(replica.region.pin(Position(0), 1).unwrap_err().code, Code::RETRY);

    replica.rewind(Position(0), &[]);
    replica.apply(halt_entry(RECOVERY, None));
    assert_eq!(replica.ids(), [0; 0]);
    assert!(replica.region.is_out_of_step(KEPT) && !replica.region.is_out_of_step(KEPT.next_era()));
    let stale = entries(&guarded(numbered(1..2)).finish(), None, 5000);
    assert_eq!(replica.propose(&stale).unwrap_err().code, Code::RETRY);
}

#[test]
fn a_region_names_the_tables_that_it_cannot_return_and_leaves_those_alone() {
    let mut replica = Replica::new();
    let (events, owners) = (replica.table().id, catalog().find("owners").unwrap().clone());
    replica.save(with_keyed_row(numbered(0..1)), None);
    assert_eq!(replica.stuck_after(Position(0)), []);
    replica.flush();
    assert_eq!(replica.stuck_after(Position(0)), [owners.id]);

    replica.delete(Position(1), KEPT.next());
    replica.accept(1..2, "p:1");
    assert_eq!(replica.stuck_after(Position(1)), []);
    replica.region.maintain(Position(1), &catalog(), pinned(Timestamp(50))).unwrap();
    assert_eq!(replica.stuck_after(Position(1)), [events]);
    replica.rewind(Position(1), &[events, owners.id]);
    assert_eq!((replica.ids(), replica.has_name("p:1")), (vec![1], true));
}

#[test]
fn rows_lose_a_column_that_the_catalog_has_lost_and_are_flushed() {
    let mut replica = Replica::new();
    let events = replica.table();
    replica.save(numbered(0..3), None);
    let rows = replica.read(&events, &[0, 1, 2, 2], &Filter::default()).unwrap().remove(0);
    let mut wide = Relation::clone(&events);
    wide.columns.push(Column::new("lost", ColumnType::BigInt, true));
    let mut write = WriteBuilder::new();
    write.push(&wide, Op::Insert, &rows).unwrap();
    replica.save(write, None);
    assert_eq!(replica.region.salvage().widths[&events.id], 4);

    replica.apply(halt_entry(RECOVERY, None));
    let widths = [(events.id, 3)].into();
    replica.apply(rewind_entry(Rewind { recovery: RECOVERY, widths, ..Rewind::default() }));
    replica.flush();
    assert_eq!(replica.region.stats().flushed, replica.applied());
    assert_eq!(replica.ids(), [0, 0, 1, 1, 2, 2]);
}

#[test]
fn a_flush_by_age_leaves_recent_keyed_rows_for_the_next() {
    let (mut replica, start) = (Replica::new(), std::time::Instant::now());
    let flushed_after = |replica: &Replica, minutes: u64| {
        let (now, pinned) = (start + Duration::from_secs(60 * minutes), replica.applied());
        replica.region.maintain_at(now, pinned, &catalog(), Oldest::default()).unwrap();
        replica.region.stats().flushed.0
    };
    replica.save(with_keyed_row(numbered(0..1)), None);
    assert_eq!(flushed_after(&replica, 0), 0);
    replica.save(numbered(1..2), None);
    replica.save(with_keyed_row(numbered(2..3)), None);
    assert_eq!((flushed_after(&replica, 2), replica.stuck_after(Position(1))), (2, vec![]));
    assert_eq!([2, 4].map(|minutes| flushed_after(&replica, minutes)), [2, 3]);
}

#[test]
fn no_write_is_flushed_by_age_while_epochs_have_stopped() {
    let (mut replica, start) = (Replica::new(), std::time::Instant::now());
    replica.save(with_keyed_row(numbered(0..1)), None);
    let flushed_after = |minutes: u64, is_stalled| {
        let (now, pinned) = (start + Duration::from_secs(60 * minutes), replica.applied());
        replica.region.note_stall(is_stalled);
        replica.region.maintain_at(now, pinned, &catalog(), Oldest::default()).unwrap();
        replica.region.stats().flushed.0
    };
    assert_eq!([0, 2, 4, 60].map(|minutes| flushed_after(minutes, true)), [0; 4]);
    assert_eq!(replica.stuck_after(Position(0)), []);
    assert_eq!([62, 64].map(|minutes| flushed_after(minutes, false)), [0, 1]);
}

#[test]
fn inherited_names_count_only_once_they_are_inherited_again() {
    let mut replica = Replica::new();
    let inherit = |replica: &mut Replica, last, resumed_at| {
        let (tables, numbers) = (Tables::default().inherited_at(resumed_at), Some((1, last)));
        let names = SavedNames { stem: "p".into(), numbers, tables, retention: HOUR };
        replica.apply(adopt_names_entry(vec![names], Timestamp(0)));
        replica.apply(split_entry(Heritage { splits: 1, resumed_at, ..Heritage::default() }));
    };
    inherit(&mut replica, 2, Epoch(0));
    replica.apply(split_entry(Heritage { splits: 2, ..Heritage::default() }));
    replica.save(numbered(0..1), Some("p:3"));
    replica.apply(halt_entry(RECOVERY, None));
    let rewind = Rewind { recovery: RECOVERY, resumes_at: KEPT.next_era(), ..Rewind::default() };
    replica.apply(rewind_entry(Rewind { has_parent: true, ..rewind }));

    // These entries were on their way during the recovery.
    inherit(&mut replica, 2, Epoch(0));
    replica.flush();
    replica.restart();
    assert_eq!(replica.region.splits(), 0);
    inherit(&mut replica, 1, KEPT.next_era());
    assert_eq!(replica.region.splits(), 2);

    replica.apply(watch_names_entry());
    let (names, mut listed) = (replica.region.names(&Cut::through(replica.applied())), Vec::new());
    let list = |names: SavedNames| {
        listed.extend(names.numbers);
        Ok(())
    };
    names.unwrap().visit(list).unwrap();
    listed.sort();
    assert_eq!(listed, [(1, 1), (3, 3)]);
    assert_eq!(["p:1", "p:2", "p:3"].map(|name| replica.has_name(name)), [true, false, true]);
}
