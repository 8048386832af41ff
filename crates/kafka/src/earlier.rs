//! Records whose effect depends on the row that the table had before them.
//!
//! - An update that has Debezium's placeholder for a long value keeps that value.
//! - One that changes the table's key, which may be wider than its origin's, removes the old row.
//! - One that may lack a long array is refused, unless that row shows that it does not.
//! - A tombstone's key in quotes means what its partition's keys have. If none has told, it means the
//!   row with the quotes if there is one, and else a JSON string.
//!
//! Such a row is either stored, or comes from an earlier record of the same write.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use itertools::Itertools;
use tidemark_base::{Code, Epoch, Error, Reservation, Result, Timestamp};
use tidemark_catalog::{Op, Relation};
use tidemark_ingest::records::{Aspect, Decoded, Record, needs_earlier_row};
use tidemark_ingest::rows::{is_of_expired_key, refuse_expired_keys};
use tidemark_node::{Node, Snapshot, keys_of};
use tidemark_sql::Zone;
use tidemark_sql::batch::size_bytes;

/// A write ends once this much has been read back for it, or copied into it.
const MAX_BYTES: usize = 4 << 20;
const MAX_KEYS: usize = 2048;
const KEYS_AT_ONCE: usize = 8;

type Key = Vec<u8>;

/// The rows of some keys, each with its values by column, or nothing if the table lacks it.
#[derive(Clone, Default)]
pub struct Earlier {
    rows: HashMap<Key, Option<Vec<Option<ArrayRef>>>>,
    /// The write is rejected if another has changed one of its rows since.
    read_at: Option<Epoch>,
}

/// A record that depends on an earlier row.
pub struct Dependent {
    index: usize,
    /// The keys that this row may have, the likeliest first.
    keys: Vec<Key>,
    /// Whether the table still takes the first of those, and the last.
    are_live: [Result<()>; 2],
}

pub trait Decode: Fn(&[Record]) -> Result<Decoded> {}
impl<F: Fn(&[Record]) -> Result<Decoded>> Decode for F {}

/// `plain` is what the records give by themselves, and `clock` is the table's.
pub fn dependents(
    (table, decode): (&Relation, &impl Decode),
    records: &[Record],
    plain: &Decoded,
    clock: Timestamp,
) -> Result<Vec<Dependent>> {
    let (needy, mut found) = (needs_earlier_row(), Vec::new());
    let events = plain.rejects.iter().filter(|it| it.1 == needy);
    let events = events.map(|it| (it.0, [Aspect::KeyIn("before"), Aspect::KeyIn("after")]));
    let quoted = records.iter().positions(|it| it.has_quoted_key() && !table.is_stream());
    let quoted = quoted.map(|index| (index, [Aspect::Verbatim; 2]));
    for (index, aspects) in events.chain(quoted).sorted_by_key(|it| it.0) {
        let (mut keys, mut ages) = (Vec::new(), Vec::new());
        for aspect in aspects.into_iter().dedup() {
            for (_, rows) in decode(&[records[index].as_to(aspect)])?.runs {
                ages.push(refuse_expired_keys(table, &rows, clock));
                keys.extend(keys_of(table, &rows).iter().map(Vec::from));
            }
        }
        keys.dedup();
        let are_live = [ages.first(), ages.last()].map(|it| it.cloned().unwrap_or(Ok(())));
        found.push(Dependent { index, keys, are_live });
    }
    Ok(found)
}

/// The values of stored rows, by the positions of the columns that SQL sees.
fn shown(node: &Node, table: &Relation, stored: &[ArrayRef]) -> Result<Vec<Option<ArrayRef>>> {
    let shown = node.writer(Zone::UTC, "").shown(table, stored, stored[0].len())?;
    let mut columns = vec![None; stored.len()];
    table.visible().into_iter().zip(shown).for_each(|(at, it)| columns[at] = Some(it));
    Ok(columns)
}

impl Earlier {
    /// Reads the rows for the first of these.
    pub async fn read(
        (node, snapshot): (&Node, &Snapshot),
        table: &Arc<Relation>,
        dependents: &[Dependent],
        memory: &mut Reservation,
    ) -> Result<Self> {
        let keys =
            dependents.iter().flat_map(|it| it.keys.clone()).unique().take(MAX_KEYS).collect_vec();
        let (mut known, mut bytes) = (Self { read_at: Some(snapshot.epoch), ..Self::default() }, 0);
        if snapshot.catalog.get(table.id)?.columns != table.columns {
            return Err(
                Code::RETRY.error(format!("\"{}\" was altered during the write", table.name))
            );
        }
        for keys in keys.chunks(KEYS_AT_ONCE) {
            let stored = node.rows_with_keys(snapshot, table, keys).await?.columns;
            let rows = RecordBatch::try_from_iter(stored.iter().map(|it| ("", it.clone())))
                .map_err(Error::internal)?;
            let columns = shown(node, table, &stored)?;
            known.rows.extend(keys.iter().map(|key| (key.clone(), None)));
            known.note(table, &rows, Some(&columns));
            memory.resize(memory.bytes() + size_bytes(&rows));
            bytes += size_bytes(&rows);
            if bytes > MAX_BYTES {
                break;
            }
        }
        Ok(known)
    }

    /// Takes up that some rows now have these values, or are gone.
    fn note(&mut self, table: &Relation, rows: &RecordBatch, columns: Option<&[Option<ArrayRef>]>) {
        for (row, key) in keys_of(table, rows).iter().enumerate() {
            if let Some(known) = self.rows.get_mut(key) {
                *known = columns
                    .map(|all| all.iter().map(|it| Some(it.as_ref()?.slice(row, 1))).collect());
            }
        }
    }

    /// Decodes as many of the records as suit one write, and at least one.
    /// `keep_quotes` says for each what is known of its key.
    pub fn decode(
        mut self,
        (table, decode): (&Relation, &impl Decode),
        records: &[Record],
        (dependents, keep_quotes): (&[Dependent], &[Option<bool>]),
    ) -> Result<Decoded> {
        let (mut all, mut done, mut bytes) = (Decoded::default(), 0, 0);
        let (read_at, stored) = (self.read_at, self.clone());
        let mut add = |known: &mut Self, mut more: Decoded| {
            for (op, rows) in &mut more.runs {
                let columns = rows.columns().iter().cloned().map(Some).collect_vec();
                let stays = !matches!(op, Op::Remove | Op::Delete { .. });
                known.note(table, rows, stays.then_some(&columns));
                if *op == Op::Insert && read_at.is_some() {
                    *op = Op::Upsert { read_at };
                }
            }
            all.append(more);
        };
        for &Dependent { index, ref keys, ref are_live } in
            dependents.iter().filter(|it| it.index < records.len())
        {
            add(&mut self, decode(&records[done..index])?);
            if bytes > MAX_BYTES || keys.iter().any(|key| !self.rows.contains_key(key)) {
                return Ok(all);
            }
            let (record, row) =
                (records[index], keys.iter().find_map(|key| self.rows[key].as_deref()));
            let mut own =
                decode(&[record.as_to(match keep_quotes[index].unwrap_or(row.is_some()) {
                    _ if record.is_spent() => Aspect::Spent,
                    _ if !record.has_quoted_key() => Aspect::Over(row.unwrap_or_default()),
                    true => Aspect::Verbatim,
                    false => Aspect::Plain,
                })])?;
            // An expired row needs none of the values that it lacks.
            if let ([(_, cause)], Err(expired)) = (&mut own.rejects[..], &are_live[1]) {
                *cause = expired.clone();
            }
            if keys.len() > 1 && own.rejects.iter().all(|it| is_of_expired_key(&it.1)) {
                let was_read = stored.rows[&keys[0]].is_some() && are_live[0].is_ok();
                let op = read_at
                    .filter(|_| was_read)
                    .map_or(Op::Remove, |read_at| Op::Delete { read_at });
                let old = decode(&[record.as_to(Aspect::KeyIn("before"))])?.runs;
                own.runs.extend(old.into_iter().map(|(_, rows)| (op, rows)));
            }
            bytes += own.bytes;
            add(&mut self, own);
            done = index + 1;
        }
        add(&mut self, decode(&records[done..])?);
        Ok(all)
    }
}
