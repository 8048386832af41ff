//! Contended statements on keyed tables and streams, which leave no note and so are judged by their times.
//!
//! Such a statement returns when its epoch commits, so every read that begins later sees it.

use super::{Attempts, History, Promise, Read, Timeline, Verdict};
use crate::record::{Answer, Change, Shape, When};
use crate::schema::{COUNTERS, REGISTERS, TICKETS};

pub fn check(history: &History, verdict: &mut Verdict) {
    for counter in 0..COUNTERS {
        check_counter(history, counter, verdict);
    }
    for register in 0..REGISTERS {
        check_register(history, register, verdict);
    }
    for ticket in 0..TICKETS {
        check_ticket(history, ticket, verdict);
    }
}

/// The writes that make a change and may have been saved.
fn writes<'a>(history: &'a History, change: Change) -> Vec<&'a Attempts<'a>> {
    let all = history.writes.values();
    all.filter(|attempts| attempts.write.change == Some(change) && attempts.may_be_saved())
        .collect()
}

/// Each read of a table, with the values that it gives for one key.
fn values<'a>(
    history: &'a History,
    shape: Shape,
    key: i64,
) -> impl Iterator<Item = (&'a Read<'a>, Vec<i64>)> {
    history.reads.iter().flat_map(move |read| {
        let answers = read.sources.iter().zip(&read.reading.answers);
        let of_key = move |answer: &Answer| {
            answer.rows.iter().filter(|row| row[0] == key).map(|row| row[1]).collect()
        };
        answers
            .filter(move |(source, _)| source.shape == shape)
            .map(move |(_, answer)| (read, of_key(answer)))
    })
}

/// The time before which a read must see every acknowledged change.
fn fresh_from_us(read: &Read) -> u64 {
    if read.when == When::Latest { read.event.start_us } else { 0 }
}

/// How many of the writes a read must see, and how many it may.
struct Bounds {
    acknowledged_us: Vec<u64>,
    begun_us: Vec<u64>,
}

impl Bounds {
    fn new(writes: &[&Attempts]) -> Self {
        let mut acknowledged_us: Vec<_> =
            writes.iter().filter_map(|write| write.acknowledged_us()).collect();
        let mut begun_us: Vec<_> = writes.iter().map(|write| write.first_start_us).collect();
        acknowledged_us.sort_unstable();
        begun_us.sort_unstable();
        Self { acknowledged_us, begun_us }
    }

    fn of(&self, read: &Read) -> (i64, i64) {
        let least = self.acknowledged_us.partition_point(|&at_us| at_us < fresh_from_us(read));
        let most = self.begun_us.partition_point(|&at_us| at_us <= read.event.end_us);
        (least as i64, most as i64)
    }
}

fn check_counter(history: &History, counter: i64, verdict: &mut Verdict) {
    let bounds = Bounds::new(&writes(history, Change::Increment { counter }));
    for (read, values) in values(history, Shape::Counters, counter) {
        let (least, most) = bounds.of(read);
        if !matches!(values[..], [value] if (least..=most).contains(&value)) {
            let detail =
                format!("{read} gives {values:?} for counter {counter}, not {least} to {most}");
            verdict.broken(Promise::NoLostUpdate, detail);
        }
    }
}

/// A register holds the id of a write that no later write is known to have replaced.
fn check_register(history: &History, register: i64, verdict: &mut Verdict) {
    let writes = writes(history, Change::Store { register });
    let starts =
        writes.iter().filter_map(|write| Some((write.acknowledged_us()?, write.first_start_us)));
    let starts: Timeline<u64> = starts.collect();
    for (read, values) in values(history, Shape::Registers, register) {
        let newest_start_us = starts.greatest_before(fresh_from_us(read));
        let is_allowed = match values[..] {
            [0] => newest_start_us.is_none(),
            [id] => writes.binary_search_by_key(&(id as u64), |write| write.write.id).is_ok_and(
                |index| {
                    let write = writes[index];
                    let is_replaced =
                        write.acknowledged_us().is_some_and(|at_us| Some(at_us) < newest_start_us);
                    write.first_start_us <= read.event.end_us && !is_replaced
                },
            ),
            _ => false,
        };
        if !is_allowed {
            verdict.broken(
                Promise::LastUpsertWins,
                format!("{read} gives {values:?} for register {register}"),
            );
        }
    }
}

/// Of those who delete a ticket at most one is told that it did, and then it is gone.
fn check_ticket(history: &History, ticket: i64, verdict: &mut Verdict) {
    let writes = writes(history, Change::Claim { ticket });
    let winners: u64 =
        writes.iter().flat_map(|write| &write.acknowledged).map(|(_, saved)| saved.count).sum();
    let must_have_winner = !writes.is_empty() && writes.iter().all(|write| !write.is_in_doubt);
    if winners > 1 || (winners == 0 && must_have_winner) {
        verdict
            .broken(Promise::NoLostUpdate, format!("ticket {ticket} was deleted {winners} times"));
    }
    let bounds = Bounds::new(&writes);
    for (read, values) in values(history, Shape::Tickets, ticket) {
        let (least, most) = bounds.of(read);
        if !matches!((values.len(), least, most), (0, _, 1..) | (1, 0, _)) {
            let detail = format!(
                "{read} has ticket {ticket} {} times, after {least} to {most} deletes",
                values.len()
            );
            verdict.broken(Promise::NoLostUpdate, detail);
        }
    }
}
