//! Adopting another replica's flush.

use tidemark_base::Code;
use tidemark_base::machine::Shipment;

use super::*;

fn write_to_both(leader: &mut Replica, follower: &mut Replica, ids: std::ops::Range<i64>) {
    leader.save(numbered(ids), None);
    follower.apply(leader.log.last().unwrap().clone());
}

fn ship(leader: &Replica) -> Shipment {
    leader.region.flush(leader.applied(), &leader.catalog).unwrap().into_shipment()
}

#[test]
fn an_adopted_flush_takes_the_place_of_its_writes() {
    let (mut leader, mut follower) = (Replica::new(), Replica::new());
    write_to_both(&mut leader, &mut follower, 0..100);
    let shipment = ship(&leader);
    write_to_both(&mut leader, &mut follower, 100..150);
    follower.region.adopt(&shipment, &follower.catalog).unwrap();
    follower.restart();
    assert_eq!(follower.region.stats(), leader.region.stats());
    assert_eq!(follower.ids(), Vec::from_iter(0..150));
}

#[test]
fn a_follower_that_is_out_of_step_refuses_one_flush_and_takes_the_next() {
    let (mut leader, mut follower) = (Replica::new(), Replica::new());
    write_to_both(&mut leader, &mut follower, 0..100);
    follower.flush();
    write_to_both(&mut leader, &mut follower, 100..200);
    let shipment = ship(&leader);
    assert_eq!(follower.region.adopt(&shipment, &follower.catalog).unwrap_err().code, Code::RETRY);
    follower.region.get_in_step(shipment.position, &follower.catalog).unwrap();
    write_to_both(&mut leader, &mut follower, 200..300);
    follower.region.adopt(&ship(&leader), &follower.catalog).unwrap();
    assert_eq!(follower.ids(), Vec::from_iter(0..300));
    assert_eq!(follower.files("parquet").len(), 3);
}

#[test]
fn a_flush_that_is_damaged_or_ahead_is_refused() {
    for case in ["damaged", "short", "ahead of the log", "ahead of the catalog"] {
        let (mut leader, mut follower) = (Replica::new(), Replica::new());
        write_to_both(&mut leader, &mut follower, 0..100);
        if case == "ahead of the log" {
            leader.save(numbered(100..101), None);
        }
        let mut shipment = ship(&leader);
        let mut bytes = shipment.files[0].to_vec();
        bytes[50] ^= u8::from(case == "damaged");
        bytes.truncate(bytes.len() - usize::from(case == "short"));
        shipment.files[0] = bytes.into();
        let catalog = if case == "ahead of the catalog" { Catalog::default() } else { catalog() };
        let refusal = follower.region.adopt(&shipment, &catalog).unwrap_err();
        assert_eq!(refusal.code, Code::RETRY, "{case}");
        assert_eq!((follower.ids().len(), follower.files("parquet").len()), (100, 0), "{case}");
    }
}

#[test]
fn many_unpinned_rows_are_not_copied_after_each_flush() {
    let mut replica = Replica::new();
    replica.flush();
    let saved = replica.region.durable_position();
    for first in (0..20).map(|write| write * 100_000) {
        replica.save(numbered(first..first + 100_000), None);
    }
    replica.region.flush(Position(1), &replica.catalog).unwrap();
    assert_eq!(replica.region.durable_position(), saved);
    replica.flush();
    assert_eq!(replica.region.durable_position(), replica.applied());
}
