//! From fetched records to one write, with their rows and their rejects.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tidemark_base::{Error, Reservation, Result, env};
use tidemark_catalog::{Op, Relation, RetentionClock};
use tidemark_ingest::records::{self, Aspect, AvroSchemas, Decoded, Reading};
use tidemark_node::{Cutoff, Snapshot};
use tidemark_sql::Writer;
use tidemark_storage::{Binding, Write, WriteBuilder};

use crate::earlier::{Decode, Dependent, Earlier, dependents};
use crate::habits::{AllHabits, Signs};
use crate::losses::HeldTurn;
use crate::reader::check_unfenced;
use crate::repeats::Repeats;
use crate::running::Context;
use crate::topic::Record;
use crate::{events, rejects};

/// A write that is ready to be saved.
pub struct Batch {
    pub write: Write,
    pub records: u64,
    pub rejects: u64,
    pub turn: Option<HeldTurn>,
    pub _memory: Reservation,
}

/// A write for the first of some records.
pub struct Encoded {
    pub batch: Batch,
    /// Why the next cannot be applied, if that has ended it.
    pub obstacle: Option<Error>,
    /// As they are after it.
    pub habits: AllHabits,
}

pub struct Encoder {
    context: Arc<Context>,
    reading: Arc<Reading>,
    schemas: AvroSchemas,
    table: Arc<Relation>,
    /// The same, with its clock ahead by a margin.
    ahead: Arc<Relation>,
    writer: Writer,
    max_bytes: usize,
    habits: AllHabits,
    repeats: Repeats,
}

impl Encoder {
    /// A keyed row that would expire within `margin` is a reject at once. A write ends once its rows
    /// take about `max_bytes`.
    pub fn new(
        context: Arc<Context>,
        (reading, schemas): (Arc<Reading>, AvroSchemas),
        (margin, max_bytes): (Duration, usize),
        (habits, repeats): (AllHabits, Repeats),
    ) -> Result<Self> {
        check_unfenced(&context)?;
        let node = &context.node;
        let table = node.known_catalog().get(context.source.table)?.clone();
        let writer = node.writer(reading.zone, "tidemark");
        let mut ahead = table.clone();
        if !margin.is_zero() {
            Arc::make_mut(&mut ahead).clock =
                RetentionClock::Stopped(table.clock.at(writer.trusted_at + margin));
        }
        Ok(Self { context, reading, schemas, table, ahead, writer, max_bytes, habits, repeats })
    }

    /// Takes only the records with `indexes`. `saved` gives an epoch with all earlier writes, and
    /// the turn in which it is read.
    pub async fn encode(
        self,
        (records, indexes): (Arc<Vec<Record>>, Range<usize>),
        mut memory: Reservation,
        saved: impl Future<Output = Result<(Arc<Snapshot>, Option<HeldTurn>)>>,
    ) -> Result<Encoded> {
        let (same, first) = (records.clone(), indexes.start);
        let decode = move || {
            let (records, target) = (self.bytes_of(&same[indexes]), (&self.ahead, &self.writer));
            let plain = self.reading.decode(target, &self.schemas, &records, self.max_bytes)?;
            let clock = self.ahead.clock.at(self.writer.trusted_at);
            let found =
                dependents((&self.table, &self.decoder()), &records[..plain.count], &plain, clock)?;
            Ok((self, found, plain))
        };
        let (own, dependents, plain) = env::blocking(|| env::contain(decode)).await?;
        let (mut earlier, mut turn) = (Earlier::default(), None);
        if !dependents.is_empty() {
            let snapshot;
            (snapshot, turn) = saved.await?;
            let at = (&*own.context.node, &*snapshot);
            earlier = Earlier::read(at, &own.table, &dependents, &mut memory).await?;
        }
        let finish = move || own.finish(&records[first..], plain, (earlier, &dependents), memory);
        let mut encoded = env::blocking(|| env::contain(finish)).await?;
        encoded.batch.turn = turn;
        Ok(encoded)
    }

    fn bytes_of<'a>(&self, records: &'a [Record]) -> Vec<records::Record<'a>> {
        let read = |it: &'a Record| {
            self.reading.record(&self.table, it.key.as_deref(), it.value.as_deref())
        };
        records.iter().map(read).collect()
    }

    fn decoder(&self) -> impl Decode {
        |records: &[records::Record]| {
            self.reading.decode((&self.ahead, &self.writer), &self.schemas, records, usize::MAX)
        }
    }

    fn finish(
        &self,
        records: &[Record],
        plain: Decoded,
        (earlier, dependents): (Earlier, &[Dependent]),
        memory: Reservation,
    ) -> Result<Encoded> {
        let signs = Signs::new(&self.table, &self.bytes_of(&records[..plain.count]), &plain);
        let source = &self.context.source;
        let mut found = signs.follow(records, self.habits.clone(), source);
        let again = |so_far: Decoded, end: usize| {
            drop(so_far);
            let mut own = self.bytes_of(&records[..end]);
            for at in found.binary.iter().filter(|at| **at < end) {
                own[*at].has_binary_key = true;
            }
            for at in found.spent.iter().filter(|at| **at < end) {
                own[*at] = own[*at].as_to(Aspect::Spent);
            }
            let target = (&*self.table, &self.decoder());
            let mut all = earlier.clone().decode(target, &own, (dependents, &found.keep_quotes))?;
            all.rejects.retain(|(at, cause)| {
                *cause != records::lacks_long_value()
                    || !self.repeats.contains(&(records[*at].partition, records[*at].offset))
            });
            Ok::<_, Error>(all)
        };
        let (count, mut decoded) = (plain.count, plain);
        if !dependents.is_empty() || !found.binary.is_empty() || !found.spent.is_empty() {
            decoded = again(decoded, count)?;
        }
        let stops = |(at, cause): &&(usize, Error)| {
            events::stops(
                source,
                (&self.reading, &self.schemas),
                (&records[*at], &self.bytes_of(&records[*at..=*at])[0]),
                cause,
            )
        };
        let obstacle = decoded.rejects.iter().find(stops).cloned();
        let obstacle = found.obstacle.iter().cloned().chain(obstacle).min_by_key(|it| it.0);
        if let Some((index, _)) = obstacle {
            decoded = again(decoded, index)?;
        }
        let records = &records[..decoded.count];
        if records.len() < count {
            found = signs.follow(records, self.habits.clone(), source);
        }
        let obstacle = obstacle.filter(|it| it.0 == records.len()).map(|it| it.1);
        Ok(Encoded { batch: self.batch(records, decoded, memory)?, obstacle, habits: found.habits })
    }

    fn batch(
        &self,
        records: &[Record],
        decoded: Decoded,
        mut memory: Reservation,
    ) -> Result<Batch> {
        let (Self { table, writer, .. }, Context { node, source, .. }) = (self, &*self.context);
        let (catalog, mut builder) = (node.known_catalog(), WriteBuilder::new());
        node.check_room_for_segments(table)?;
        for (op, rows) in &decoded.runs {
            node.check_room_for_rows(rows)?;
            node.known_record()
                .map(|epoch| Cutoff::count_expired(table, rows, &epoch))
                .transpose()?;
            // Only its epoch knows whether a keyed row has expired, and it can refuse only a guarded write.
            let is_judged = *op == Op::Insert && table.has_clock();
            builder.push(
                table,
                if is_judged { Op::Upsert { read_at: None } } else { *op },
                rows,
            )?;
        }
        let rejected =
            decoded.rejects.into_iter().map(|(at, error)| (&records[at], error)).collect_vec();
        if !rejected.is_empty() {
            let table = catalog.get(source.rejects)?;
            builder.push(
                table,
                Op::Insert,
                &rejects::rows(table, &source.name, &rejected, writer)?,
            )?;
        }
        let (count, rejects) = (records.len() as u64, rejected.len() as u64);
        memory.resize(builder.memory_bytes());
        let mut write = builder.finish();
        // A record may have a field for a column that this node has yet to hear of.
        write
            .bindings
            .insert(table.id, Binding { width: Some(table.columns.len()), ..Binding::to(table) });
        Ok(Batch { write, records: count, rejects, turn: None, _memory: memory })
    }
}
