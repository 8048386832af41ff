//! Gathering what is left of the epochs after the common one: their records, and their writes.
//!
//! Writes *beyond* the newest record count as one more epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Epoch, GroupId, Position, RegionId, RelationId, Reservation, Result, Timestamp, WriteAt, env,
};
use tidemark_catalog::{Catalog, EarlierOffsets, Op};
use tidemark_cluster::requests;
use tidemark_dataflow::encode_keyed_rows;
use tidemark_meta::{EpochRecord, Erased};
use tidemark_storage::{Advance, Part, Salvage, SavedName, SavedWrite};

use super::plan::PAGE_EPOCHS;
use super::sifting::{Row, Write};
use super::survey::Survey;
use crate::Recoverer;
use tidemark_node::corrections::note_of;

const PAGE_BYTES: usize = 4 << 20;
const REGIONS_AT_ONCE: usize = 8;
/// The rows that are applied again may all go to one partition, in one message.
const MAX_ROWS_BYTES: usize = 48 << 20;
/// What sifting holds for a row, besides its values, and how many times it holds those.
const ROW_OVERHEAD_BYTES: usize = 64;
const COPIES: usize = 3;
/// The plan lists each erased write, and all may go to one region, in one entry.
const MAX_ERASED_BYTES: usize = 2 << 20;
const ERASED_OVERHEAD_BYTES: usize = 16;
const ERASED_BYTES_PER_TABLE: usize = 8;

/// For a halted region's leader: the writes in `(after, through]` that need sifting.
#[derive(Serialize, Deserialize)]
struct ListWrites {
    region: RegionId,
    after: Position,
    through: Position,
    tables: Tables,
}

/// The tables for which a write needs sifting though it is not guarded.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Tables {
    pub keyed: BTreeSet<RelationId>,
    /// These two are as in the plan.
    pub lost: BTreeSet<RelationId>,
    pub widths: BTreeMap<RelationId, usize>,
}

impl Tables {
    fn lack_room_for(&self, write: &SavedWrite) -> bool {
        let is_cut = |part: &Part| {
            self.widths.get(&part.table).is_some_and(|width| part.has_values_after(*width))
        };
        write.parts.iter().any(|part| self.lost.contains(&part.table) || is_cut(part))
    }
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
    /// These two are as in a [`Write`].
    tables: BTreeSet<RelationId>,
    edited: BTreeSet<RelationId>,
    read_at: Epoch,
    is_settled: bool,
    has_definitions: bool,
    /// It has rows of a lost table, or values of a lost column.
    is_unfit: bool,
    /// Present only if it is unfit and not guarded.
    name: Option<SavedName>,
    /// Present only if some table or column is lost.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    advance: Option<Advance>,
}

requests! {
    ListWrites => Page, 535, Bulk;
}

/// The epochs from the common one to the newest.
pub(crate) struct Later {
    pub writes: Vec<Write>,
    /// The tables for which `writes` is incomplete.
    pub stuck: BTreeSet<RelationId>,
    /// For each keyed table, the regions with writes that are left to the next epoch.
    unpinned: BTreeMap<RelationId, BTreeSet<RegionId>>,
    /// The last record that has been taken in.
    noted: Epoch,
    /// The verdicts that regions may lack.
    pub rejected: BTreeSet<WriteAt>,
    pub enacted: BTreeMap<WriteAt, Epoch>,
    /// The unfit writes that are not guarded, and their sources' later writes to the same regions.
    pub erased: BTreeMap<WriteAt, Erased>,
    erased_bytes: usize,
    /// Where those sources read again.
    pub offsets: BTreeMap<RegionId, EarlierOffsets>,
    /// The writes whose regions lack their verdicts.
    unsettled: BTreeSet<WriteAt>,
    /// Those of the writes' intents.
    deadlines: BTreeMap<WriteAt, Timestamp>,
    memory: Reservation,
}

/// The epochs between which the survivors disagree.
pub(crate) struct Span<'a> {
    pub common: &'a EpochRecord,
    /// The last that the meta group lists.
    pub current: Epoch,
    pub newest: &'a EpochRecord,
    /// Whether the survivors show that epochs have committed after the newest.
    pub has_lost_commits: bool,
    /// What each region's leader says.
    pub regions: Vec<&'a Salvage>,
}

impl Span<'_> {
    fn is_lost(&self, at: &WriteAt) -> bool {
        self.regions[at.region.index()].whole_through.is_some_and(|end| at.position > end)
    }

    /// Beyond the records, a survivor may have another entry there, which it logged as a deposed leader.
    fn lacks_intent(&self, at: &WriteAt, deadline: Timestamp) -> bool {
        let Salvage { whole_through, intents, .. } = self.regions[at.region.index()];
        let is_there = |own: &Option<Timestamp>| own.is_none_or(|own| own == deadline);
        self.is_lost(at)
            || whole_through.is_some()
                && at.position > self.newest.cut(at.region).reach()
                && !intents.get(&at.position).is_some_and(is_there)
    }
}

impl ListWrites {
    fn page(&self, region: &tidemark_storage::Region) -> Page {
        let flushed = region.flushed_guarded(self.after, self.through);
        let (mut page, mut bytes) = (Page { writes: Vec::new(), flushed, end: self.through }, 0);
        let is_keyed = |part: &Part| self.tables.keyed.contains(&part.table);
        let are_all_fit = self.tables.lost.is_empty() && self.tables.widths.is_empty();
        let advances = if are_all_fit { BTreeMap::new() } else { region.advances() };
        let is_wanted = |write: &SavedWrite| {
            write.guarded
                || advances.contains_key(&write.position)
                || write.parts.iter().any(is_keyed)
                || self.tables.lack_room_for(write)
        };
        for (mut write, is_settled) in region.writes_between(self.after, self.through, is_wanted) {
            if bytes > PAGE_BYTES {
                page.end = Position(write.position.0 - 1);
                break;
            }
            if write.parts.iter().any(|part| part.op == Op::State) {
                page.flushed.extend(&self.tables.keyed);
                continue;
            }
            let (tables, has_definitions) = (write.tables(), write.transaction().is_some());
            // A move is not seen, so it is undone in any case.
            if tables.is_empty() && !has_definitions {
                continue;
            }
            let read_at =
                write.parts.iter().filter_map(|it| it.op.read_at()).max().unwrap_or_default();
            let is_unfit = self.tables.lack_room_for(&write);
            let name = is_unfit.then(|| region.name_at(write.position)).flatten();
            bytes += name.as_ref().map_or(0, |name| name.0.len());
            let is_edit = |part: &&Part| part.op != Op::Insert || is_keyed(part);
            let edited = write.parts.iter().filter(is_edit).map(|part| part.table);
            let edited = edited.filter(|table| tables.contains(table)).collect();
            write.parts.retain(|part| is_keyed(part) || part.op == Op::Note);
            bytes +=
                size_of::<Listed>() + write.parts.iter().map(Part::encoded_bytes).sum::<usize>();
            let advance = advances.get(&write.position).cloned();
            bytes += advance.as_ref().map_or(0, |it| size_of_val(&*it.steps));
            page.writes.push(Listed {
                advance,
                write,
                tables,
                edited,
                read_at,
                is_settled,
                has_definitions,
                is_unfit,
                name,
            });
        }
        page
    }
}

impl Later {
    /// The keyed tables whose writes the next epoch may order otherwise than a lost one did.
    pub fn unordered(&self) -> impl Iterator<Item = RelationId> {
        self.unpinned.iter().filter(|(_, regions)| regions.len() > 1).map(|(table, _)| *table)
    }

    /// Lists a write as erased, unless there are too many. Its tables are then stuck.
    fn erase(&mut self, write: &Write, name: Option<SavedName>, advance: Option<Advance>) -> bool {
        let name = name.map(|(name, tables, kept)| (name, (*tables).into(), kept));
        self.erased_bytes += ERASED_OVERHEAD_BYTES
            + ERASED_BYTES_PER_TABLE * write.tables.len()
            + name.as_ref().map_or(0, |name| name.0.len());
        let fits = self.erased_bytes <= MAX_ERASED_BYTES;
        match fits {
            true => drop(self.erased.insert(write.at, (write.tables.clone(), name))),
            false => self.stuck.extend(&write.tables),
        }
        if let Some(Advance { source, steps }) = advance.filter(|_| fits) {
            let earlier =
                self.offsets.entry(write.at.region).or_default().entry(source).or_default();
            steps.iter().for_each(|step| _ = earlier.entry(step.partition).or_insert(step.from));
        }
        fits
    }

    /// Adds a write, which has no epoch yet.
    fn add(
        &mut self,
        at: WriteAt,
        listed: Listed,
        is_beyond: bool,
        catalog: &Catalog,
    ) -> Result<()> {
        let Listed { write: saved, tables, edited, read_at, is_settled, is_unfit, .. } = listed;
        let mut write =
            Write { tables, edited, follows: read_at.max(saved.follows), ..Write::new(at) };
        self.unsettled.extend((!is_settled).then_some(at));
        let set_back = self.offsets.get(&at.region).zip(listed.advance.as_ref());
        let is_read_again =
            set_back.is_some_and(|(sources, own)| sources.contains_key(&own.source));
        write.is_broken =
            saved.guarded && (is_unfit || is_read_again || is_beyond && listed.has_definitions);
        if let Some(own) = listed.advance.as_ref().filter(|_| write.is_broken) {
            // Its region knows where a guarded write began.
            self.offsets.entry(at.region).or_default().entry(own.source).or_default();
        }
        write.is_void = match saved.guarded {
            true => is_beyond && (!is_settled || write.tables.is_empty()),
            false => (is_unfit || is_read_again) && self.erase(&write, listed.name, listed.advance),
        };
        if let Some(note) = note_of(&saved)? {
            write.claims = note.claims.values().flat_map(|rows| rows.keys()).copied().collect();
            write.intents = note.intents;
            self.deadlines.insert(at, note.deadline);
        }
        for part in saved.parts.iter().filter(|part| part.op != Op::Note && !write.is_void) {
            let is_merge = matches!(part.op, Op::Merge { .. });
            let bytes = part.plain_bytes() + part.rows as usize * ROW_OVERHEAD_BYTES;
            // A merge is sent with the row that spells its key.
            let bytes = if is_merge { 2 * bytes } else { bytes };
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
            let is_delete = matches!(part.op, Op::Delete { .. } | Op::Remove);
            for (key, rest) in encode_keyed_rows(table, &part.decode(table)?)? {
                let rest = (!is_delete).then_some(rest);
                write.rows.push(Row { key: (table.id, key), rest, is_merge });
            }
        }
        // A truncation takes its rows whatever they are.
        write.rows.retain(|row| row.rest.is_some() || !write.truncates.contains(&row.key.0));
        self.writes.push(write);
        Ok(())
    }

    /// Takes in the next surviving record.
    fn note(&mut self, span: &Span, record: &EpochRecord) {
        let previous = std::mem::replace(&mut self.noted, record.epoch);
        let undated = self.writes.iter_mut().filter(|it| it.epoch == Epoch(0));
        for write in undated.filter(|it| record.covers(it.at)) {
            (write.epoch, write.is_undated) = (record.epoch, previous.next() < record.epoch);
            write.follows = write.follows.max(previous);
        }
        // A record lists a verdict until it has pinned the entry that logs it.
        let may_lack = |at: &WriteAt| {
            record.epoch == span.newest.epoch
                || span.regions[at.region.index()].whole_through.is_some()
        };
        self.rejected.extend(record.rejected.iter().filter(|at| may_lack(at)));
        self.enacted.extend(record.enacted.iter().filter(|(at, _)| may_lack(at)));
    }

    /// Finds the writes that have lost their verdict or an intent.
    fn mark(&mut self, span: &Span) {
        self.writes.retain(|write| !self.rejected.contains(&write.at));
        for write in &mut self.writes {
            let (at, newest) = (write.at, span.newest);
            let may_be_judged =
                span.is_lost(&WriteAt { position: newest.ends[at.region.index()], ..at });
            let is_unsettled = self.unsettled.contains(&at);
            if !newest.covers(at) {
                (write.epoch, write.is_undated) = (newest.epoch.next(), true);
                write.follows = write.follows.max(newest.epoch);
                self.rejected.extend(is_unsettled.then_some(at));
            }
            let is_lost = |intent: &mut WriteAt| span.lacks_intent(intent, self.deadlines[&at]);
            write.is_broken |= write.intents.extract_if(.., is_lost).count() > 0
                || is_unsettled && (span.is_lost(&at) || write.is_undated && may_be_judged);
        }
    }
}

impl Recoverer {
    pub(crate) fn serve_later_writes(self: &Arc<Self>) {
        self.node.net().serve_with(self, |own, _, request: ListWrites| async move {
            let region = own.node.replicas.region(request.region)?;
            Ok(env::blocking(move || request.page(&region)).await)
        });
    }

    pub(crate) async fn later(
        &self,
        survey: &Survey,
        span: &Span<'_>,
        (catalog, tables): (&Arc<Catalog>, &Tables),
    ) -> Result<Later> {
        let mut later = Later {
            writes: Vec::new(),
            stuck: BTreeSet::new(),
            unpinned: BTreeMap::new(),
            noted: span.common.epoch,
            rejected: BTreeSet::new(),
            enacted: BTreeMap::new(),
            erased: BTreeMap::new(),
            erased_bytes: 0,
            offsets: BTreeMap::new(),
            unsettled: BTreeSet::new(),
            deadlines: BTreeMap::new(),
            memory: self.node.budgets.queries.charge(0),
        };
        let ranges = span.common.ends.iter().copied().zip(span.regions.iter().map(|it| it.applied));
        let list = |(region, range)| self.list_writes(survey, RegionId(region), range, tables);
        let lists = Vec::from_iter((0..).zip(ranges).map(list));
        let mut lists = stream::iter(lists).buffer_unordered(REGIONS_AT_ONCE);
        while let Some((region, pages)) = lists.try_next().await? {
            let (catalog, end) = (catalog.clone(), span.newest.ends[region.index()]);
            let has_lost_commits = span.has_lost_commits;
            let add = move || -> Result<_> {
                for page in pages {
                    later.stuck.extend(page.flushed);
                    for listed in page.writes {
                        let SavedWrite { position, guarded, .. } = listed.write;
                        if position <= end || guarded || has_lost_commits {
                            later.add(
                                WriteAt { region, position },
                                listed,
                                position > end,
                                &catalog,
                            )?;
                        } else {
                            for table in listed.edited {
                                later.unpinned.entry(table).or_default().insert(region);
                            }
                        }
                    }
                }
                Ok(later)
            };
            later = env::blocking(add).await?;
        }

        later.note(span, span.common);
        let mut first = span.common.epoch.next();
        while first <= span.newest.epoch {
            let last = Epoch(first.0 + PAGE_EPOCHS - 1).min(span.current).max(first);
            let listed = self.node.cluster()?.listed_epochs(first..=last, true).await?;
            let unlisted = listed.is_empty().then_some(span.newest);
            for record in listed.iter().map(|it| &**it).chain(unlisted) {
                later.note(span, record);
                first = record.epoch.next();
            }
        }
        later.mark(span);
        Ok(later)
    }

    async fn list_writes(
        &self,
        survey: &Survey,
        region: RegionId,
        (mut after, through): (Position, Position),
        tables: &Tables,
    ) -> Result<(RegionId, Vec<Page>)> {
        let (leader, mut pages) = (survey.best(GroupId::Region(region)).node, Vec::new());
        while after < through {
            let request = ListWrites { region, after, through, tables: tables.clone() };
            let page = self.node.net().call(leader, request).await?;
            after = page.end;
            pages.push(page);
        }
        Ok((region, pages))
    }
}
