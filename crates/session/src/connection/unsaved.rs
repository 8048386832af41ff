//! A transaction's rows, until it commits.
//!
//! Most are encoded as they come. Two kinds wait: a run of small INSERTs, such as a driver's batch,
//! which is encoded as one part, and the rows of tables that the transaction's draft defines, whose
//! ids are not known yet. Rows that are too many for one write go to a [spool](spooling).
//! The commit [reshapes](reshaping) those that are older than an ALTER.

mod copies;
mod reshaping;
mod spooling;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use tidemark_base::{Code, Error, RelationId, Reservation, Result, Timestamp};
use tidemark_catalog::{Catalog, Op, Relation};
use tidemark_ingest::rows::{check_older, padded};
pub use tidemark_node::keys_of;
use tidemark_node::{Deletions, SpoolMark, SpoolWriter};
use tidemark_query::OwnRows;
use tidemark_sql::batch::size_bytes;
use tidemark_sql::{Writer, refusal};
use tidemark_storage::{Appended, Binding, Bindings, Misses, Write, WriteBuilder, WriteMark};

use self::copies::Copies;
pub use self::reshaping::Replaced;
use self::spooling::Streak;
use super::draft::{Draft, is_provisional, real_id};
use super::parking::{Bulk, Parked};
use super::tentative::created_first;
use crate::Sessions;

/// A batch up to this size joins the run, and the run ends with this many of them.
const MAX_SMALL_BYTES: usize = 4 << 10;
const MAX_RUN_BATCHES: usize = 1024;
/// Fewer rows than this are not worth parking.
const MIN_PARKED_BYTES: usize = 16 << 10;
/// What a remembered key takes besides its own bytes.
const KEY_OVERHEAD_BYTES: usize = 48;

pub struct Unsaved {
    builder: WriteBuilder,
    /// Each table, and whether it is keyed.
    pub tables: BTreeMap<RelationId, bool>,
    /// The keyed tables that also lose the rows which others save until the commit.
    pub truncated: BTreeMap<RelationId, Arc<Relation>>,
    pub bindings: Bindings,
    pub misses: Misses,
    pub deletions: Deletions,
    pub memory: Reservation,
    run: Option<(Target, Vec<RecordBatch>)>,
    drafted: Vec<(Target, RecordBatch)>,
    /// The same rows under their provisional ids, so that too many fail before the commit.
    rehearsal: WriteBuilder,
    /// The rows that statements have chosen by their keys alone, each with how many came before it.
    keys: HashMap<(RelationId, Box<[u8]>), usize>,
    /// The tables that have rows other than those.
    unlisted: BTreeSet<RelationId>,
    /// The tables to which those statements may have added a key, and those from which they may have taken one.
    pub grown: BTreeSet<RelationId>,
    pub shrunk: BTreeSet<RelationId>,
    /// The bytes of both builders and the drafted batches, while those are without them.
    parked: Option<Parked>,
    pub spool: Option<Box<SpoolWriter>>,
    streak: Option<Streak>,
    copies: Copies,
    /// Whether some rows may be older than an ALTER of their table.
    pub is_reshaped: bool,
    pub pushed_rows: u64,
    /// How many the cluster has.
    regions: u32,
    /// Whether it has what only works in one write.
    pub stays_whole: bool,
}

/// Where rows go, and what they do there.
#[derive(Clone)]
pub struct Target {
    pub table: Arc<Relation>,
    pub op: Op,
    /// The table's clock at the epoch that the rows were made from, if that is known.
    pub read_clock: Option<Timestamp>,
    pub is_drafted: bool,
    pub has_views: bool,
    pub listing: Listing,
    /// Whether they must not go to a spool.
    pub stays_whole: bool,
}

/// Whether rows were chosen by their keys alone, and so have those remembered.
#[derive(Clone, Copy, PartialEq)]
pub enum Listing {
    No,
    /// Their statement has no key twice, so only later ones need its keys. It gives them up once its
    /// table is spooled. So many were listed before it.
    WhileFew(usize),
    Always,
}

/// What a savepoint goes back to.
#[derive(Clone)]
pub struct Mark {
    builder: WriteMark,
    rehearsal: WriteMark,
    tables: BTreeMap<RelationId, bool>,
    truncated: BTreeMap<RelationId, Arc<Relation>>,
    bindings: Bindings,
    deletions: Deletions,
    drafted: usize,
    keys: usize,
    unlisted: BTreeSet<RelationId>,
    spool: Option<SpoolMark>,
    copies: usize,
}

impl Unsaved {
    pub fn new(shared: &Sessions) -> Self {
        let (memory, regions) = (shared.node.write_budget().charge(0), shared.node.regions());
        let (builder, rehearsal, run, drafted) = Default::default();
        let (tables, bindings, deletions, keys, unlisted) = Default::default();
        Self {
            builder,
            tables,
            truncated: BTreeMap::new(),
            misses: Misses::new(),
            bindings,
            deletions,
            memory,
            run,
            drafted,
            rehearsal,
            keys,
            unlisted,
            grown: BTreeSet::new(),
            shrunk: BTreeSet::new(),
            parked: None,
            spool: None,
            streak: None,
            copies: Copies::new(shared),
            is_reshaped: false,
            pushed_rows: 0,
            regions,
            stays_whole: false,
        }
    }

    /// Notes the table of a statement. `needs_width` says that another column would change its meaning.
    pub fn bind(&mut self, table: &Relation, needs_width: bool) {
        let Binding { width, .. } = self.bindings.entry(table.id).or_insert(Binding::to(table));
        *width = width.or(needs_width.then_some(table.columns.len()));
    }

    /// Counts a table as written, though there may be no row for it.
    pub fn note_emptied(&mut self, table: &Relation) {
        self.tables.insert(table.id, !table.is_stream());
        self.unlisted.insert(table.id);
    }

    pub fn has_rows_of(&self, table: RelationId) -> bool {
        self.tables.contains_key(&table)
    }

    pub fn changes(&self, table: RelationId) -> bool {
        self.has_rows_of(table) || self.truncated.contains_key(&table)
    }

    /// Whether [`Self::push`] would notice a row of this table that is changed a second time.
    pub fn lists_keys_of(&self, table: RelationId) -> bool {
        !self.unlisted.contains(&table)
    }

    pub fn push(&mut self, target: Target, rows: RecordBatch) -> Result<()> {
        let table = &target.table;
        if let (Listing::WhileFew(earlier), Some(_)) = (target.listing, self.spooled(table.id)) {
            if self.are_listed(earlier, table, &rows).contains(&true) {
                return Err(changed_twice(table));
            }
            self.forget_keys_from(earlier);
            self.unlisted.insert(table.id);
        } else if target.listing != Listing::No {
            self.list_keys(table, &rows)?;
            match target.op {
                Op::Replace { .. } => {}
                Op::Delete { .. } => _ = self.shrunk.insert(table.id),
                _ => _ = self.grown.insert(table.id),
            }
        } else {
            self.unlisted.insert(table.id);
        }
        self.tables.insert(table.id, !table.is_stream());
        let is_small = matches!(target.op, Op::Insert | Op::Upsert { .. } | Op::Merge { .. })
            && size_bytes(&rows) <= MAX_SMALL_BYTES;
        match &mut self.run {
            Some((own, run))
                if is_small
                    && own.op == target.op
                    && Arc::ptr_eq(&own.table, table)
                    && run.len() < MAX_RUN_BATCHES =>
            {
                run.push(rows);
                return Ok(());
            }
            _ => self.end_run()?,
        }
        if is_small {
            self.run = Some((target, vec![rows]));
            return Ok(());
        }
        self.encode(&target, rows)
    }

    fn list_keys(&mut self, table: &Relation, rows: &RecordBatch) -> Result<()> {
        for key in keys_of(table, rows).iter() {
            self.memory.try_grow(key.len() + KEY_OVERHEAD_BYTES)?;
            let (key, number) = ((table.id, key.into()), self.keys.len());
            if *self.keys.entry(key).or_insert(number) < number {
                return Err(changed_twice(table));
            }
        }
        Ok(())
    }

    fn forget_keys_from(&mut self, first: usize) {
        if first < self.keys.len() {
            let forgotten = self.keys.extract_if(|_, number| *number >= first);
            let bytes = forgotten.map(|((_, key), _)| key.len() + KEY_OVERHEAD_BYTES).sum();
            self.memory.resize(self.memory.bytes().saturating_sub(bytes));
            self.keys.shrink_to_fit();
        }
    }

    /// How many rows statements have chosen by their keys alone.
    pub fn listed_keys(&self) -> usize {
        self.keys.len()
    }

    /// Whether each of these rows is among the first `count` of those.
    pub fn are_listed(&self, count: usize, table: &Relation, rows: &RecordBatch) -> Vec<bool> {
        let is_listed =
            |key: &[u8]| self.keys.get(&(table.id, key.into())).is_some_and(|it| *it < count);
        keys_of(table, rows).iter().map(is_listed).collect()
    }

    /// Lets other writers have its rows' memory if they stay unused.
    pub fn park(&mut self, shared: &Sessions) {
        let bytes = self.memory.bytes().saturating_sub(self.keys.len() * KEY_OVERHEAD_BYTES);
        if self.parked.is_some() || bytes < MIN_PARKED_BYTES {
            return;
        }
        let encoded = [&mut self.builder, &mut self.rehearsal]
            .map(|builder| builder.swap_bytes(Vec::new()))
            .into();
        let emptied =
            |rows: &mut RecordBatch| std::mem::replace(rows, RecordBatch::new_empty(rows.schema()));
        let batches: Vec<_> = self.drafted.iter_mut().map(|(_, rows)| emptied(rows)).collect();
        let memory = shared.node.write_budget().charge(bytes);
        self.memory.resize(self.memory.bytes() - bytes);
        self.parked = Some(shared.parking.park(Bulk { encoded, batches }, memory));
    }

    fn unpark(&mut self) -> Result<()> {
        let Some(parked) = &self.parked else { return Ok(()) };
        let Bulk { encoded, batches } = parked.take_back(&mut self.memory)?;
        for (builder, bytes) in [&mut self.builder, &mut self.rehearsal].into_iter().zip(encoded) {
            builder.swap_bytes(bytes);
        }
        self.drafted.iter_mut().zip(batches).for_each(|((_, own), rows)| *own = rows);
        self.parked = None;
        Ok(())
    }

    /// Takes back its rows if they are in memory, so that no one moves them to disk while more wait for a thread.
    pub fn resume(&mut self) {
        if self.parked.as_ref().is_some_and(Parked::is_in_memory) {
            // Adding the rows reports a failure.
            _ = self.unpark();
        }
    }

    /// Has idle transactions give up the memory for its own rows and so many more bytes.
    pub async fn make_room(&self, shared: &Sessions, more_bytes: usize) {
        shared.parking.make_room(&shared.node, self.parked.as_ref(), more_bytes).await
    }

    /// The run stays if this fails, because its statements have succeeded.
    fn end_run(&mut self) -> Result<()> {
        self.unpark()?;
        let Some((target, run)) = &self.run else { return Ok(()) };
        let rows = concat_batches(run[0].schema_ref(), run).map_err(Error::internal)?;
        self.encode(&target.clone(), rows)?;
        self.run = None;
        Ok(())
    }

    /// Adds all the rows to the write, or none.
    fn keep(&mut self, target: &Target, rows: RecordBatch) -> Result<()> {
        let (builder, drafted_bytes) = match target.is_drafted {
            true => (&mut self.rehearsal, size_bytes(&rows)),
            false => (&mut self.builder, 0),
        };
        let (before, old_bytes) = (builder.mark(), builder.memory_bytes());
        builder.push(&target.table, target.op, &rows)?;
        let more_bytes = builder.memory_bytes() - old_bytes + drafted_bytes;
        let reserved = self.memory.try_grow_or_overdraw(more_bytes);
        reserved.inspect_err(|_| builder.rewind(before))?;
        self.drafted.extend(target.is_drafted.then(|| (target.clone(), rows)));
        Ok(())
    }

    pub fn appended(&mut self) -> Result<Option<Appended>> {
        self.end_run().map(|()| self.builder.appended())
    }

    pub fn mark(&mut self) -> Result<Mark> {
        self.end_run()?;
        self.streak = None;
        Ok(Mark {
            spool: self.spool.as_mut().map(|it| it.mark()),
            copies: self.copies.mark(),
            builder: self.builder.mark(),
            rehearsal: self.rehearsal.mark(),
            tables: self.tables.clone(),
            truncated: self.truncated.clone(),
            bindings: self.bindings.clone(),
            deletions: self.deletions.clone(),
            drafted: self.drafted.len(),
            keys: self.keys.len(),
            unlisted: self.unlisted.clone(),
        })
    }

    pub fn rewind(&mut self, mark: Mark) -> Result<()> {
        self.unpark()?;
        self.streak = None;
        match (&mut self.spool, mark.spool) {
            (Some(spool), Some(mark)) => spool.rewind(mark),
            (spool, _) => *spool = None,
        }
        self.copies.rewind(mark.copies);
        self.builder.rewind(mark.builder);
        self.rehearsal.rewind(mark.rehearsal);
        self.drafted.truncate(mark.drafted);
        self.forget_keys_from(mark.keys);
        (self.unlisted, self.bindings) = (mark.unlisted, mark.bindings);
        self.truncated = mark.truncated;
        (self.tables, self.deletions, self.run) = (mark.tables, mark.deletions, None);
        Ok(())
    }

    /// The rows that it has for a drafted table.
    pub fn rows_of(&mut self, table: &Arc<Relation>) -> Result<OwnRows> {
        self.end_run()?;
        let mut all = OwnRows::default();
        for (_, rows) in self.drafted.iter().filter(|(target, _)| target.table.id == table.id) {
            let rows = padded(rows, table)?;
            all.push(rows.num_rows(), move || Ok(rows.clone()));
        }
        if self.spooled(table.id).is_some() && !self.copies.add_to(&mut all, table) {
            let what = format!("reading \"{}\" after giving it so many rows", table.name);
            return Err(refusal(&what, "COMMIT first"));
        }
        Ok(all)
    }

    /// How many batches those are.
    pub fn batches_of(&mut self, table: RelationId) -> Result<usize> {
        self.end_run()?;
        Ok(self.drafted.iter().filter(|(target, _)| target.table.id == table).count())
    }

    /// Forgets so many of those, from the first on. [`Self::redirect`] must follow.
    pub fn drop_batches(&mut self, table: RelationId, count: usize) -> Result<()> {
        if let Some(table) = self.spooled(table) {
            return Err(created_first(&table.name));
        }
        if self.batches_of(table)? == count {
            self.tables.remove(&table);
            self.bindings.remove(&table);
            self.unlisted.remove(&table);
        }
        self.streak = None;
        let taken = self.drafted.extract_if(.., |(target, _)| target.table.id == table).take(count);
        let bytes = taken.map(|(_, rows)| size_bytes(&rows)).sum();
        self.memory.resize(self.memory.bytes().saturating_sub(bytes));
        Ok(())
    }

    /// Forgets the rows of a new table that its transaction has dropped again.
    pub fn discard(&mut self, table: RelationId) -> Result<()> {
        if !is_provisional(table) {
            return Ok(());
        }
        let count = self.batches_of(table)?;
        self.spool.iter_mut().for_each(|it| it.discard(table));
        self.drop_batches(table, count)?;
        if count == 0 { Ok(()) } else { self.redirect(&BTreeMap::new(), |_| true) }
    }

    /// Has what was meant for some drafted tables go to those that have taken their places, which
    /// have the same columns. `is_drafted` says whether one of those is still to be defined.
    pub fn redirect(
        &mut self,
        successors: &BTreeMap<RelationId, Arc<Relation>>,
        is_drafted: impl Fn(RelationId) -> bool,
    ) -> Result<()> {
        self.end_run()?;
        self.redirect_spool(successors)?;
        let (mut drafted, rehearsal) =
            (std::mem::take(&mut self.drafted), std::mem::take(&mut self.rehearsal));
        // What a new table's successor has already is the TRUNCATE that came before all its rows.
        drafted.sort_by_key(|(target, _)| is_provisional(target.table.id));
        let bytes: usize = drafted.iter().map(|(_, rows)| size_bytes(rows)).sum();
        self.memory.resize(self.memory.bytes().saturating_sub(bytes + rehearsal.memory_bytes()));
        drop(rehearsal);
        let moved = |id: RelationId| successors.get(&id).map_or(id, |table| table.id);
        self.bindings = self.bindings.iter().map(|(id, it)| (moved(*id), it.clone())).collect();
        for table in successors.values().filter(|table| !is_drafted(table.id)) {
            self.bindings.entry(table.id).and_modify(|it| it.schema_version = table.schema_version);
        }
        self.tables = self.tables.iter().map(|(id, is_keyed)| (moved(*id), *is_keyed)).collect();
        self.unlisted = self.unlisted.iter().copied().map(moved).collect();
        drafted.into_iter().try_for_each(|(target, rows)| {
            let table = successors.get(&target.table.id).unwrap_or(&target.table).clone();
            self.keep(&Target { is_drafted: is_drafted(table.id), table, ..target }, rows)
        })
    }

    /// Encodes the rows of a draft's tables for those as the commit leaves them in `catalog`, and
    /// returns those. `first_id` is that of the first relation that it creates.
    pub fn place_drafted(
        &mut self,
        (draft, writer): (&Draft, &Writer),
        catalog: &Catalog,
        first_id: RelationId,
    ) -> Result<Vec<Arc<Relation>>> {
        let mut placed = BTreeMap::new();
        self.end_run()?;
        self.rehearsal = WriteBuilder::new();
        self.reshape_encoded((draft, writer), catalog)?;
        self.bindings =
            self.bindings.iter().map(|(id, it)| (real_id(*id, first_id), it.clone())).collect();
        for (Target { table: drafted, op, .. }, rows) in std::mem::take(&mut self.drafted) {
            let last = draft.get(drafted.id).filter(|_| self.is_reshaped).unwrap_or(&drafted);
            let table = placed_table(last, catalog, first_id)?;
            let rows = padded(&rows, table)?;
            if (&last.columns, &last.design) != (&drafted.columns, &drafted.design) {
                check_older(table, op, &rows, writer)?;
            }
            self.builder.push(table, op, &rows)?;
            self.tables.remove(&drafted.id);
            self.tables.insert(table.id, !table.is_stream());
            placed.insert(table.id, table.clone());
        }
        Ok(placed.into_values().collect())
    }

    pub fn finish(&mut self) -> Result<Write> {
        self.end_run()?;
        for table in std::mem::take(&mut self.truncated).into_values() {
            self.note_emptied(&table);
            // A spool that deletes its rows has found that no one has added others.
            if !self.spool.as_ref().is_some_and(|it| it.deletes_from(table.id)) {
                self.builder.push(&table, Op::Truncate, &RecordBatch::new_empty(table.schema()))?;
            }
        }
        let mut write = std::mem::take(&mut self.builder).finish();
        // A savepoint may have taken the statement back, and a new table had no rows to find.
        self.misses.retain(|(table, _)| self.bindings.contains_key(table));
        write.misses = std::mem::take(&mut self.misses);
        write.bindings = std::mem::take(&mut self.bindings);
        Ok(write)
    }
}

/// A drafted table as the commit leaves it in `catalog`.
pub fn placed_table<'a>(
    drafted: &Relation,
    catalog: &'a Catalog,
    first_id: RelationId,
) -> Result<&'a Arc<Relation>> {
    let table = catalog.get(real_id(drafted.id, first_id))?;
    if (&table.columns, &table.design) != (&drafted.columns, &drafted.design) {
        return Err(Code::RETRY.error(format!("\"{}\" has been altered", table.name)));
    }
    Ok(table)
}

pub fn changed_twice(table: &Relation) -> Error {
    Code::NOT_SUPPORTED.error(format!(
        "changing a row of \"{}\" twice in one transaction is not supported; COMMIT first",
        table.name
    ))
}
