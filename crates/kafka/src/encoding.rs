//! From fetched records to one write, with their rows and their rejects.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tidemark_base::{Error, Reservation, Result, env};
use tidemark_catalog::{Op, Relation, RetentionClock};
use tidemark_ingest::records::{self, AvroSchemas, Decoded, Reading};
use tidemark_node::{Cutoff, Snapshot};
use tidemark_sql::Writer;
use tidemark_storage::{Binding, Write, WriteBuilder};

use crate::earlier::{Decode, Dependent, Earlier, dependents};
use crate::reader::{bytes_of, check_unfenced};
use crate::running::Context;
use crate::topic::Record;
use crate::{events, rejects};

/// A write that is ready to be saved.
pub struct Batch {
    pub write: Write,
    pub records: u64,
    pub rejects: u64,
    pub _memory: Reservation,
}

/// A write for the first of some records, and why the next cannot be applied, if that has ended it.
type Encoded = (Batch, Option<Error>);

pub struct Encoder {
    context: Arc<Context>,
    reading: Arc<Reading>,
    schemas: AvroSchemas,
    table: Arc<Relation>,
    /// The same, with its clock ahead by a margin.
    ahead: Arc<Relation>,
    writer: Writer,
}

impl Encoder {
    /// A keyed row that would expire within `margin` is a reject at once.
    pub fn new(
        context: Arc<Context>,
        (reading, schemas): (Arc<Reading>, AvroSchemas),
        margin: Duration,
    ) -> Result<Arc<Self>> {
        check_unfenced(&context)?;
        let node = &context.node;
        let table = node.known_catalog().get(context.source.table)?.clone();
        let writer = node.writer(reading.zone, "tidemark");
        let mut ahead = table.clone();
        if !margin.is_zero() {
            Arc::make_mut(&mut ahead).clock =
                RetentionClock::Stopped(table.clock.at(writer.trusted_at + margin));
        }
        Ok(Arc::new(Self { context, reading, schemas, table, ahead, writer }))
    }

    /// Begins at the record with the index `first`. `saved` gives an epoch with all earlier writes.
    pub async fn encode(
        self: Arc<Self>,
        (records, first): (Arc<Vec<Record>>, usize),
        mut memory: Reservation,
        saved: impl Future<Output = Result<Arc<Snapshot>>>,
    ) -> Result<Encoded> {
        let (own, same) = (self.clone(), records.clone());
        let decode = move || {
            let records = same[first..].iter().map(bytes_of).collect_vec();
            let plain = own.decoder()(&records)?;
            let clock = own.ahead.clock.at(own.writer.trusted_at);
            Ok((dependents((&own.table, &own.decoder()), &records, &plain, clock)?, plain))
        };
        let (dependents, plain) = env::blocking(|| env::contain(decode)).await?;
        let earlier = match dependents.is_empty() {
            true => Earlier::default(),
            false => {
                Earlier::read(
                    (&self.context.node, &*saved.await?),
                    &self.table,
                    &dependents,
                    &mut memory,
                )
                .await?
            }
        };
        let finish = move || self.finish(&records[first..], plain, (earlier, &dependents), memory);
        env::blocking(|| env::contain(finish)).await
    }

    fn decoder(&self) -> impl Decode {
        |records: &[records::Record]| {
            self.reading.decode((&self.ahead, &self.writer), &self.schemas, records)
        }
    }

    fn finish(
        &self,
        records: &[Record],
        plain: Decoded,
        (earlier, dependents): (Earlier, &[Dependent]),
        memory: Reservation,
    ) -> Result<Encoded> {
        let again = |so_far: Decoded, end: usize| {
            drop(so_far);
            let records = records[..end].iter().map(bytes_of).collect_vec();
            earlier.clone().decode((&self.table, &self.decoder()), &records, dependents)
        };
        let (mut decoded, mut end) = (plain, records.len());
        if !dependents.is_empty() {
            (decoded, end) = again(decoded, end)?;
        }
        let stops = |(at, cause): &&(usize, Error)| {
            events::stops(
                &self.context.source,
                (&self.reading, &self.schemas),
                &records[*at],
                cause,
            )
        };
        let obstacle = decoded.rejects.iter().find(stops).cloned();
        if let Some((index, _)) = obstacle {
            (decoded, end) = again(decoded, index)?;
        }
        let cause = obstacle.filter(|it| it.0 == end).map(|it| it.1);
        Ok((self.batch(&records[..end], decoded, memory)?, cause))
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
        Ok(Batch { write, records: count, rejects, _memory: memory })
    }
}
