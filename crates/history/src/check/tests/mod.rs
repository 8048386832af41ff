//! A small record that keeps every promise, and for each check a change to it that must be caught.

mod administration;
mod changes;
mod errors;
mod expiry;
mod lives;
mod scenarios;

use super::Promise::{self, *};
use super::check;
use crate::model::Model;
use crate::record::*;
use crate::schema::{ACCOUNTS, COUNTERS, NULL, REGISTERS, TICKETS};

/// Plays a correct database with one region, in which every write has an epoch of its own.
#[derive(Default)]
pub struct Script {
    events: Vec<Event>,
    model: Model,
    epoch: i64,
    census: Vec<Placed>,
    counter: i64,
    register: i64,
    is_claimed: bool,
    jottings: Vec<i64>,
}

impl Script {
    fn new() -> Self {
        Self { epoch: 1, ..Self::default() }
    }

    fn finish(mut self) -> Vec<Event> {
        let epochs = 1..=self.epoch;
        self.push(3, Action::Census(self.epoch, self.census.clone()));
        self.push(3, Action::Pins(epochs.clone().map(|e| [e, 0, e - 1, e]).collect()));
        self.push(
            3,
            Action::Epochs(epochs.map(|epoch| [epoch, epoch * 1000, epoch * 1000]).collect()),
        );
        self.events
    }

    fn push(&mut self, connection: u64, action: Action) {
        let start_us = self.events.len() as u64 * 10;
        self.events.push(Event { start_us, end_us: start_us + 5, connection, node: 0, action });
    }

    fn write(&mut self, id: u64, name: Option<&str>, rows: [u32; 3], change: Option<Change>) {
        let write = Write { id, name: name.map(Into::into), rows, change };
        self.epoch += 1;
        let position = self.epoch;
        let count = self.model.apply(&write, 0, position).unwrap_or(1);
        for stream in (0..3).filter(|&stream| rows[stream] > 0) {
            let (count, sum) = (rows[stream].into(), write.rows_of(stream).map(|row| row[2]).sum());
            self.census.push(Placed { stream, write: id, region: 0, position, count, sum });
        }
        match change {
            Some(Change::Increment { .. }) => self.counter += 1,
            Some(Change::Store { .. }) => self.register = id as i64,
            Some(Change::Claim { .. }) => self.is_claimed = true,
            Some(Change::Jot) => self.jottings.push(id as i64),
            _ => {}
        }
        self.push(
            1,
            Action::Write(write, Ok(Saved { count, place: Some((0, position)), is_repeat: None })),
        );
    }

    fn fail(&mut self, id: u64, code: &str) {
        let write = Write { id, rows: [1, 0, 0], ..Write::default() };
        self.push(2, Action::Write(write, Err(Failure::Error(code.into(), String::new()))));
    }

    fn read(&mut self, connection: u64, when: When) {
        let first =
            |count, value| (0..count).map(|id| [id, if id == 0 { value } else { 0 }, 0]).collect();
        let answer = |source: &Source| match source.shape {
            Shape::Counters => first(COUNTERS, self.counter),
            Shape::Registers => first(REGISTERS, self.register),
            Shape::Tickets => (i64::from(self.is_claimed)..TICKETS).map(|id| [id, 0, 0]).collect(),
            Shape::Jottings => {
                let ends = [self.jottings.first(), self.jottings.last()];
                let [min, max] = ends.map(|id| *id.unwrap_or(&NULL));
                Answer::from_iter([[self.jottings.len() as i64, min, max]])
            }
            shape => self.model.answer(shape).unwrap(),
        };
        let queries = Shape::VIEWED.into_iter().chain(Shape::SCANS).map(Source::query);
        let sources: Vec<_> = queries.chain(Shape::VIEWED.map(Source::view)).collect();
        let reading = Reading { epoch: self.epoch, answers: sources.iter().map(answer).collect() };
        self.push(connection, Action::Read(when, sources, Ok(reading)));
    }
}

const FIRST_READ: usize = 0;
const FIRST_WRITE: usize = 1;
const OWN_READ: usize = 3;
const FLUSH: usize = 6;
const FLUSHED_READ: usize = 7;
const TRANSFER: usize = 8;
const STORE: usize = 11;
const CLAIM: usize = 13;
const LAST_READ: usize = 14;
const CHOSEN_READ: usize = 15;
const CENSUS: usize = 16;
const PINS: usize = 17;
const EPOCHS: usize = 18;

fn good() -> Vec<Event> {
    let mut script = Script::new();
    script.read(1, When::Latest);
    script.write(1, Some("p:1"), [3, 2, 0], None);
    script.write(2, Some("p:2"), [100, 0, 50], None);
    script.read(1, When::Latest);
    script.fail(3, "40001");
    script.fail(4, "40003");
    script.push(2, Action::Flush(Ok(())));
    script.read(2, When::Latest);
    script.write(5, None, [0, 1, 0], Some(Change::Transfer { from: 0, to: 1, amount: 7 }));
    script.write(6, None, [0; 3], Some(Change::Increment { counter: 0 }));
    script.write(7, None, [0; 3], Some(Change::Store { register: 0 }));
    script.write(8, None, [0; 3], Some(Change::Store { register: 0 }));
    script.write(9, None, [0, 1, 0], Some(Change::Assign { key: 3, group: 1 }));
    script.write(10, None, [0; 3], Some(Change::Claim { ticket: 0 }));
    script.read(3, When::Latest);
    script.read(3, When::Chosen(script.epoch));
    script.finish()
}

#[track_caller]
fn breaks(promise: Promise, doctor: impl FnOnce(&mut Vec<Event>)) {
    let mut events = good();
    doctor(&mut events);
    let violations = check(&events);
    assert!(violations.iter().any(|found| found.promise == promise), "{violations:#?}");
}

fn census(events: &mut [Event]) -> &mut Vec<Placed> {
    let Action::Census(_, placed) = &mut events[CENSUS].action else { panic!("not the census") };
    placed
}

fn pins(events: &mut [Event]) -> &mut Vec<[i64; 4]> {
    let Action::Pins(pins) = &mut events[PINS].action else { panic!("not the pins") };
    pins
}

fn outcome(event: &mut Event) -> &mut Result<Saved, Failure> {
    let Action::Write(_, outcome) = &mut event.action else { panic!("not a write") };
    outcome
}

fn reading(event: &mut Event) -> &mut Reading {
    let Action::Read(_, _, Ok(reading)) = &mut event.action else { panic!("not a read") };
    reading
}

/// Changes what the last read gives for a shape, from its view or else from its query.
fn edit(events: &mut [Event], shape: Shape, is_view: bool, change: impl FnOnce(&mut Answer)) {
    let Action::Read(_, sources, Ok(reading)) = &mut events[LAST_READ].action else {
        panic!("not a read")
    };
    let index =
        sources.iter().position(|source| source.shape == shape && source.view.is_some() == is_view);
    change(&mut reading.answers[index.unwrap()]);
}

/// Has a read give the consistent answers of an earlier one.
fn make_stale(events: &mut [Event], read: usize, earlier: usize) {
    *reading(&mut events[read]) = reading(&mut events[earlier]).clone();
}

fn late_error(events: &mut [Event], code: &str) {
    let Action::Read(_, _, result) = &mut events[CHOSEN_READ].action else { panic!("not a read") };
    *result = Err(Failure::Error(code.into(), String::new()));
}

#[test]
fn a_good_record_passes() {
    let violations = check(&good());
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn a_write_in_doubt_may_be_saved() {
    let mut events = good();
    *outcome(&mut events[TRANSFER]) = Err(Failure::NoAnswer(String::new()));
    *outcome(&mut events[STORE]) = Err(Failure::Error("40003".into(), String::new()));
    let violations = check(&events);
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn lost_and_doubled_writes() {
    breaks(ExactlyOnce, |events| census(events).retain(|placed| placed.write != 2));
    breaks(ExactlyOnce, |events| census(events)[0].count *= 2);
    breaks(ExactlyOnce, |events| {
        let again = Placed { position: 5, ..census(events)[0] };
        census(events).push(again);
    });
}

#[test]
fn failed_writes_that_show() {
    for failure in
        [Failure::Error("40001".into(), String::new()), Failure::Abandoned(String::new())]
    {
        breaks(FailedWritesInvisible, |events| *outcome(&mut events[FIRST_WRITE]) = Err(failure));
    }
    breaks(FailedWritesInvisible, |events| census(events)[0].write = 99);
}

#[test]
fn writes_in_part() {
    breaks(Atomicity, |events| census(events)[0].count -= 1);
    breaks(Atomicity, |events| census(events)[0].sum += 1);
    breaks(Atomicity, |events| census(events)[1].position += 1);
    breaks(Atomicity, |events| census(events).retain(|placed| placed.stream != 2));
}

#[test]
fn a_producers_writes_out_of_order() {
    // Positions 2 and 3 are of one name's producer, and 4 and 8 of one connection.
    for (one, other) in [(2, 3), (4, 8)] {
        breaks(ProducerOrder, |events| {
            let swapped =
                census(events).iter_mut().filter(|placed| [one, other].contains(&placed.position));
            swapped.for_each(|placed| placed.position = one + other - placed.position);
        });
    }
}

#[test]
fn a_wrong_last_write() {
    breaks(LastWrite, |events| {
        outcome(&mut events[FIRST_WRITE]).as_mut().unwrap().place = Some((0, 1))
    });
    breaks(LastWrite, |events| {
        outcome(&mut events[TRANSFER]).as_mut().unwrap().place = Some((0, 5))
    });
}

#[test]
fn stale_reads() {
    breaks(ReadYourWrites, |events| make_stale(events, OWN_READ, FIRST_READ));
    breaks(EpochsAdvance, |events| make_stale(events, FLUSHED_READ, FIRST_READ));
    breaks(Flush, |events| make_stale(events, FLUSHED_READ, FIRST_READ));
    breaks(Flush, |events| make_stale(events, LAST_READ, FLUSHED_READ));
    breaks(HeldEpochs, |events| make_stale(events, CHOSEN_READ, OWN_READ));
}

#[test]
fn another_connection_may_lag_until_a_flush() {
    let mut events = good();
    make_stale(&mut events, FLUSHED_READ, FIRST_READ);
    events.remove(FLUSH);
    events.remove(OWN_READ);
    let violations = check(&events);
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn a_read_of_the_future() {
    breaks(Causality, |events| make_stale(events, FIRST_READ, OWN_READ));
}

#[test]
fn wrong_answers() {
    for shape in Shape::VIEWED {
        breaks(SameEpochSameAnswer, |events| {
            edit(events, shape, true, |answer| answer.digest.hash ^= 1)
        });
    }
    for shape in Shape::VIEWED.into_iter().filter(|&shape| Model::default().answer(shape).is_some())
    {
        breaks(ViewsEqualQueries, |events| {
            edit(events, shape, true, |answer| answer.digest.add([0; 3]))
        });
    }
    for shape in Shape::SCANS {
        let is_lookup = matches!(shape, Shape::SampleKey(_) | Shape::BulkKey(_));
        breaks(if is_lookup { Lookups } else { CompleteResults }, |events| {
            edit(events, shape, false, |answer| answer.digest.count += 1)
        });
    }
}

#[test]
fn lost_updates() {
    let untouched = Model::default().answer(Shape::Accounts).unwrap();
    breaks(NoLostUpdate, |events| {
        edit(events, Shape::Accounts, false, |answer| *answer = untouched)
    });
    for value in [0, 2] {
        breaks(NoLostUpdate, |events| {
            edit(events, Shape::Counters, false, |answer| answer.rows[0][1] = value)
        });
    }
    breaks(NoLostUpdate, |events| {
        edit(events, Shape::Tickets, false, |answer| answer.rows.push([0; 3]))
    });
    breaks(NoLostUpdate, |events| {
        edit(events, Shape::Tickets, false, |answer| answer.rows.truncate(1))
    });
    for count in [0, 2] {
        breaks(NoLostUpdate, |events| outcome(&mut events[CLAIM]).as_mut().unwrap().count = count);
    }
}

#[test]
fn an_upsert_that_should_be_gone() {
    for id in [0, 7, 99] {
        breaks(LastUpsertWins, |events| {
            edit(events, Shape::Registers, false, |answer| answer.rows[0][1] = id)
        });
    }
}

#[test]
fn bad_pins() {
    breaks(PinsWithoutGaps, |events| pins(events).retain(|pin| pin[0] != 5));
    breaks(PinsWithoutGaps, |events| pins(events)[4][2] -= 1);
    breaks(PinsWithoutGaps, |events| pins(events).push([5, 0, 4, 6]));
    breaks(PinsWithoutGaps, |events| census(events)[0].position = 99);
    breaks(PinsWithoutGaps, |events| {
        let Action::Epochs(epochs) = &mut events[EPOCHS].action else { panic!("not the epochs") };
        epochs[3][1] = 0;
    });
}

#[test]
fn refusals_and_outages() {
    breaks(History, |events| late_error(events, "72000"));
    breaks(DocumentedErrors, |events| late_error(events, "XX000"));
    breaks(Service, |events| {
        events[FLUSH].action = Action::Demand(String::new(), Err(String::new()))
    });
    breaks(Service, |events| events.truncate(CENSUS));
}

#[test]
fn a_write_that_fails_in_a_handover() {
    let handover =
        Event { start_us: 0, end_us: 1000, connection: 0, node: 1, action: Action::Handover };
    breaks(Handover, |events| events.push(handover));
}

/// Adds a read of one view at an epoch, which gives these rows or else divides by zero.
fn read_view(events: &mut Vec<Event>, shape: Shape, epoch: i64, rows: Option<Vec<Row>>) {
    let reading = rows.map(|rows| Reading { epoch, answers: vec![rows.into_iter().collect()] });
    let result = reading.ok_or(Failure::Error("22012".into(), String::new()));
    let action = Action::Read(When::Held(epoch), vec![Source::view(shape)], result);
    events.push(Event { action, ..events[CENSUS].clone() });
}

#[test]
fn views_that_fail_or_tell_the_time() {
    let clock = |time| Some((0..ACCOUNTS).map(|id| [time, id, 0]).collect());
    let mut events = good();
    read_view(&mut events, Shape::Fragile, 3, None);
    read_view(&mut events, Shape::Fragile, 4, Some(vec![[0, 6, 1]]));
    read_view(&mut events, Shape::Clock, 3, clock(3000));
    let violations = check(&events);
    assert!(violations.is_empty(), "{violations:#?}");
    breaks(ViewsEqualQueries, |events| read_view(events, Shape::Fragile, 4, None));
    breaks(ViewsEqualQueries, |events| read_view(events, Shape::Fragile, 3, Some(Vec::new())));
    breaks(ViewsEqualQueries, |events| read_view(events, Shape::Clock, 3, clock(2000)));
}
