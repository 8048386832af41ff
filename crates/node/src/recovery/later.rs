//! Gathering what is left of the epochs after the common one: their records, and their writes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Epoch, GroupId, Position, RegionId, RelationId, Reservation, Result, WriteAt, env,
};
use tidemark_catalog::{Catalog, Op};
use tidemark_cluster::requests;
use tidemark_dataflow::encode_keyed_rows;
use tidemark_meta::{EpochRecord, Staged};
use tidemark_storage::{Part, SavedWrite};

use super::plan::PAGE_EPOCHS;
use super::sifting::{Row, Write};
use super::survey::Survey;
use crate::Node;
use crate::corrections::note_of;

const PAGE_BYTES: usize = 4 << 20;
const REGIONS_AT_ONCE: usize = 8;
/// The rows that are applied again may all go to one partition, in one message.
const MAX_ROWS_BYTES: usize = 48 << 20;
/// What sifting holds for a row, besides its values, and how many times it holds those.
const ROW_OVERHEAD_BYTES: usize = 64;
const COPIES: usize = 3;

/// For a halted region's leader: the writes in `(after, through]` that need sifting.
#[derive(Serialize, Deserialize)]
struct ListWrites {
    region: RegionId,
    after: Position,
    through: Position,
    keyed: BTreeSet<RelationId>,
}

#[derive(Serialize, Deserialize)]
struct Page {
    writes: Vec<Listed>,
    /// The tables of the guarded writes that a flush has taken out of the list.
    flushed: BTreeSet<RelationId>,
    end: Position,
}

#[derive(Serialize, Deserialize)]
struct Listed {
    /// Without its rows of streams.
    write: SavedWrite,
    tables: BTreeSet<RelationId>,
    read_at: Epoch,
    is_settled: bool,
}

requests! {
    ListWrites => Page, 535, Bulk;
}

/// The epochs from the common one to the newest.
pub(super) struct Later {
    pub writes: Vec<Write>,
    /// The tables for which `writes` is incomplete.
    pub stuck: BTreeSet<RelationId>,
    /// The partitions' versions in each epoch whose record survives.
    pub versions: BTreeMap<Epoch, Vec<Staged>>,
    /// The verdicts that regions may lack.
    pub rejected: BTreeSet<WriteAt>,
    pub enacted: BTreeMap<WriteAt, Epoch>,
    memory: Reservation,
}

/// The epochs between which the survivors disagree.
pub(super) struct Span<'a> {
    pub common: &'a EpochRecord,
    /// The last that the meta group lists.
    pub current: Epoch,
    pub newest: &'a EpochRecord,
    /// By region, as in its `Salvage`.
    pub whole_through: Vec<Option<Position>>,
}

impl Span<'_> {
    pub fn is_lost(&self, at: &WriteAt) -> bool {
        self.whole_through[at.region.index()].is_some_and(|end| at.position > end)
    }

    fn has_lost_entries_of(&self, record: &EpochRecord) -> bool {
        let is_cut = |(region, end): (u32, &Option<Position>)| {
            end.is_some_and(|end| record.cut(RegionId(region)).reach() > end)
        };
        (0..).zip(&self.whole_through).any(is_cut)
    }
}

fn read_at(part: &Part) -> Option<Epoch> {
    match part.op {
        Op::Replace { read_at } | Op::Delete { read_at } => Some(read_at),
        Op::Upsert { read_at } => read_at,
        _ => None,
    }
}

impl ListWrites {
    fn page(&self, region: &tidemark_storage::Region) -> Page {
        let flushed = region.flushed_guarded(self.after, self.through);
        let (mut page, mut bytes) = (Page { writes: Vec::new(), flushed, end: self.through }, 0);
        let is_keyed = |part: &Part| self.keyed.contains(&part.table);
        let is_wanted = |write: &SavedWrite| write.guarded || write.parts.iter().any(is_keyed);
        for (mut write, is_settled) in region.writes_between(self.after, self.through, is_wanted) {
            if bytes > PAGE_BYTES {
                page.end = Position(write.position.0 - 1);
                break;
            }
            if write.parts.iter().any(|part| part.op == Op::State) {
                page.flushed.extend(&self.keyed);
                continue;
            }
            let tables = write.tables();
            // A move is not seen, so it is undone in any case.
            if tables.is_empty() {
                continue;
            }
            let read_at = write.parts.iter().filter_map(read_at).max().unwrap_or_default();
            write.parts.retain(|part| is_keyed(part) || part.op == Op::Note);
            bytes +=
                size_of::<Listed>() + write.parts.iter().map(Part::encoded_bytes).sum::<usize>();
            page.writes.push(Listed { write, tables, read_at, is_settled });
        }
        page
    }
}

impl Later {
    /// Adds a write, which has no epoch yet, and returns whether its region has its verdict.
    fn add(&mut self, region: RegionId, listed: Listed, catalog: &Catalog) -> Result<bool> {
        let Listed { write: saved, tables, read_at: newest_read, is_settled } = listed;
        let at = WriteAt { region, position: saved.position };
        let mut write = Write { tables, follows: newest_read.max(saved.follows), ..Write::new(at) };
        if let Some(note) = note_of(&saved)? {
            write.claims = note.claims.values().flat_map(|rows| rows.keys()).copied().collect();
            write.intents = note.intents;
        }
        for part in saved.parts.iter().filter(|part| part.op != Op::Note) {
            let bytes = part.plain_bytes() + part.rows as usize * ROW_OVERHEAD_BYTES;
            if self.memory.bytes() / COPIES + bytes > MAX_ROWS_BYTES
                || self.memory.try_grow(bytes * COPIES).is_err()
            {
                self.stuck.insert(part.table);
                continue;
            }
            if part.op == Op::Truncate {
                write.truncates.push(part.table);
                continue;
            }
            let table = catalog.get(part.table)?;
            let is_delete = matches!(part.op, Op::Delete { .. });
            for (key, rest) in encode_keyed_rows(table, &part.decode(table)?)? {
                let (key, rest) = ((table.id, key), (!is_delete).then_some(rest));
                write.rows.push(Row { key, rest, read_at: read_at(part), doubted: read_at(part) });
            }
        }
        // A truncation takes its rows whatever they are.
        write.rows.retain(|row| row.rest.is_some() || !write.truncates.contains(&row.key.0));
        self.writes.push(write);
        Ok(is_settled)
    }

    /// Takes in the next surviving record. Returns whether it may have taken in a lost write.
    fn note(&mut self, span: &Span, record: &EpochRecord) -> bool {
        let previous = self.versions.last_key_value().map(|(epoch, _)| *epoch);
        let is_undated = previous.is_some_and(|it| it.next() < record.epoch);
        self.versions.insert(record.epoch, record.staged.clone());
        let undated = self.writes.iter_mut().filter(|it| it.epoch == Epoch(0));
        for write in undated.filter(|it| record.covers(it.at)) {
            (write.epoch, write.is_undated) = (record.epoch, is_undated);
        }
        // A record lists a verdict until it has pinned the entry that logs it.
        let may_lack = |at: &WriteAt| {
            record.epoch == span.newest.epoch || span.whole_through[at.region.index()].is_some()
        };
        self.rejected.extend(record.rejected.iter().filter(|at| may_lack(at)));
        self.enacted.extend(record.enacted.iter().filter(|(at, _)| may_lack(at)));
        span.has_lost_entries_of(record)
    }

    /// `last_whole` is the last epoch that is known to have taken in no lost write.
    fn mark(&mut self, span: &Span, unsettled: &BTreeSet<WriteAt>, last_whole: Epoch) {
        self.writes.retain(|write| !self.rejected.contains(&write.at));
        for write in &mut self.writes {
            let (at, newest) = (write.at, span.newest);
            let may_be_judged =
                span.is_lost(&WriteAt { position: newest.ends[at.region.index()], ..at });
            write.is_broken = write.intents.iter().any(|intent| span.is_lost(intent))
                || unsettled.contains(&at)
                    && (span.is_lost(&at) || write.is_undated && may_be_judged);
            if write.is_undated {
                // Nothing tells which of the other writes came before it.
                self.stuck.extend(&write.truncates);
            }
            for row in &mut write.rows {
                row.doubted.take_if(|read_at| *read_at <= last_whole);
            }
        }
    }
}

impl Node {
    pub(super) fn serve_later_writes(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, request: ListWrites| async move {
            let region = node.replicas.region(request.region)?;
            Ok(env::blocking(move || request.page(&region)).await)
        });
    }

    pub(super) async fn later(
        &self,
        survey: &Survey,
        span: &Span<'_>,
        (catalog, keyed): (&Arc<Catalog>, &BTreeSet<RelationId>),
    ) -> Result<Later> {
        let (mut later, mut unsettled) = (
            Later {
                writes: Vec::new(),
                stuck: BTreeSet::new(),
                versions: BTreeMap::new(),
                rejected: BTreeSet::new(),
                enacted: BTreeMap::new(),
                memory: self.budgets.queries.charge(0),
            },
            BTreeSet::new(),
        );
        let ranges = span.common.ends.iter().copied().zip(span.newest.ends.iter().copied());
        let list = |(region, range)| self.list_writes(survey, RegionId(region), range, keyed);
        let lists = Vec::from_iter((0..).zip(ranges).map(list));
        let mut lists = stream::iter(lists).buffer_unordered(REGIONS_AT_ONCE);
        while let Some((region, pages)) = lists.try_next().await? {
            let catalog = catalog.clone();
            let add = move || -> Result<_> {
                for page in pages {
                    later.stuck.extend(page.flushed);
                    for listed in page.writes {
                        let at = WriteAt { region, position: listed.write.position };
                        let is_settled = later.add(region, listed, &catalog)?;
                        unsettled.extend((!is_settled).then_some(at));
                    }
                }
                Ok((later, unsettled))
            };
            (later, unsettled) = env::blocking(add).await?;
        }

        later.note(span, span.common);
        let (mut last_whole, mut first) = (span.common.epoch, span.common.epoch.next());
        while first <= span.newest.epoch {
            let last = Epoch(first.0 + PAGE_EPOCHS - 1).min(span.current).max(first);
            let listed = self.cluster()?.listed_epochs(first..=last, true).await?;
            let unlisted = listed.is_empty().then_some(span.newest);
            for record in listed.iter().map(|it| &**it).chain(unlisted) {
                last_whole = if later.note(span, record) { last_whole } else { record.epoch };
                first = record.epoch.next();
            }
        }
        later.mark(span, &unsettled, last_whole);
        Ok(later)
    }

    async fn list_writes(
        &self,
        survey: &Survey,
        region: RegionId,
        (mut after, through): (Position, Position),
        keyed: &BTreeSet<RelationId>,
    ) -> Result<(RegionId, Vec<Page>)> {
        let (leader, mut pages) = (survey.best(GroupId::Region(region)).node, Vec::new());
        while after < through {
            let request = ListWrites { region, after, through, keyed: keyed.clone() };
            let page = self.net.call(leader, request).await?;
            after = page.end;
            pages.push(page);
        }
        Ok((region, pages))
    }
}
