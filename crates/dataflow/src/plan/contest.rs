//! The vertices that keep only the best of a stream's rows, in one form.
//!
//! Such a vertex is a *site*. Each of its groups holds *contests*: one for each minimum or maximum
//! of an aggregate, or the one of a top. A row enters a contest as an *entry*, and the least
//! `limit` entries are kept. Entries are worked out here from the stream's rows, a row at a time,
//! so that the readers' combining need not know of corrections.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Map, PartitionId, RelationId, Result, Set};
use tidemark_catalog::Relation;

use super::best::Best;
use crate::operators::aggregate::{Schema, Slot, States, extreme};
use crate::operators::ids::state_of;
use crate::operators::map::Mapper;
use crate::operators::top::Ranking;
use crate::plan::Plan;
use crate::plan::task::Work;
use crate::row::frame::{ExprId, Frame, Program};
use crate::{
    Aggregate, Batch, ByteRows, Errors, Function, Graph, Vertex, VertexId, codec, col, position_of,
};

/// Some rows of one contest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// A top does not store how many it has.
    pub rows: u64,
    pub best: Best,
}

impl Tally {
    pub fn add(&mut self, more: &Self, limit: usize) {
        self.rows += more.rows;
        self.best.offer_all(&more.best, limit);
    }

    /// Forgets a removed extreme if the same write adds one that is as good.
    pub fn offset(&mut self, added: &Self) {
        if added.best.first().is_some_and(|added| Some(added) <= self.best.first()) {
            self.best = Best::default();
        }
    }
}

/// The tallies of some groups of one site, by contest.
#[derive(Default)]
pub(crate) struct Standings {
    places: Map<Vec<u8>, usize>,
    groups: Vec<(PartitionId, Vec<Tally>)>,
}

impl Standings {
    pub fn get(&self, key: &[u8]) -> Option<&[Tally]> {
        Some(&self.groups[*self.places.get(key)?].1)
    }

    pub fn into_groups(self) -> impl Iterator<Item = (Vec<u8>, PartitionId, Vec<Tally>)> {
        let Self { places, mut groups } = self;
        places.into_iter().map(move |(key, place)| {
            let (owner, tallies) = std::mem::take(&mut groups[place]);
            (key, owner, tallies)
        })
    }
}

/// Which groups' rows are tallied.
#[derive(Clone, Copy)]
pub(crate) enum Wanted<'a> {
    /// All, each with its owner among so many partitions.
    All(u32),
    Only(&'a Set<&'a [u8]>),
}

/// One way in which a stream's rows reach a site.
#[derive(Debug)]
pub(crate) struct Path {
    pub stream: Arc<Relation>,
    maps: Vec<Mapper>,
}

impl Path {
    fn all_to(graph: &Graph, vertex: VertexId) -> Result<Vec<Self>> {
        let mut paths = Vec::new();
        for input in graph.vertex(vertex).inputs() {
            paths.extend(Self::all_to(graph, input)?);
        }
        match graph.vertex(vertex) {
            Vertex::Source(stream) => paths.push(Self { stream: stream.clone(), maps: Vec::new() }),
            Vertex::Map { input, filter, columns } => {
                for path in &mut paths {
                    path.maps.push(Mapper::new(&graph.rows(*input).types, filter, columns)?);
                }
            }
            _ => {}
        }
        Ok(paths)
    }

    /// The stream's column that a column of the site's input copies.
    pub fn origin(&self, column: usize) -> Option<usize> {
        self.maps.iter().rev().try_fold(column, |column, map| map.copies[column])
    }
}

#[derive(Debug)]
pub(crate) struct Extreme {
    filter: Vec<ExprId>,
    argument: ExprId,
    is_max: bool,
    pub slot: Slot,
    count: Slot,
    /// Once no view reads it, no row enters its contest, and so no correction waits for it.
    is_read: bool,
}

#[derive(Debug)]
pub(crate) enum Form {
    Groups(Arc<Schema>, Vec<Extreme>),
    Top(Arc<Ranking>),
}

#[derive(Debug)]
pub(crate) struct Site {
    pub(crate) vertex: ArrangementId,
    pub(crate) paths: Vec<Path>,
    program: Program,
    pub(crate) keys: Vec<ExprId>,
    /// For each key, the input's column that it copies.
    copies: Vec<Option<usize>>,
    partition_keys: usize,
    pub(crate) form: Form,
    /// For each contest, the input's column whose greatest values win, if there is one.
    pub(crate) greatest_of: Vec<Option<usize>>,
}

impl Site {
    /// The sites that the plan runs.
    pub fn all(plan: &Plan, graphs: &[Arc<Graph>]) -> Result<BTreeMap<ArrangementId, Arc<Self>>> {
        let sites = graphs.iter().map(|graph| Self::all_in(plan, graph)).flatten_ok();
        sites.map_ok(|site| (site.vertex, Arc::new(site))).collect()
    }

    fn all_in(plan: &Plan, graph: &Graph) -> Result<Vec<Self>> {
        let mut sites = Vec::new();
        for (id, vertex) in graph.vertices() {
            let state = state_of(graph.cohort, id);
            for task in plan.tasks.iter().filter(|task| task.state == state) {
                sites.extend(match (vertex, &task.work) {
                    (Vertex::Aggregate(aggregate), Work::Merge(merge))
                        if graph.rows(aggregate.input).append_only =>
                    {
                        Self::of_aggregate((plan, graph), state, aggregate, &merge.schema)?
                    }
                    (Vertex::Top(top), Work::Top(rank)) => {
                        let keys: Vec<_> = top.keys.iter().copied().map(col).collect();
                        let form = Form::Top(Arc::clone(&rank.ranking));
                        let site =
                            Self::new(graph, state, top.input, (&keys, top.partition_keys), form)?;
                        let first = top.order.first().filter(|(_, order)| order.descending);
                        Some(Self { greatest_of: vec![first.map(|first| first.0)], ..site })
                    }
                    _ => None,
                });
            }
        }
        Ok(sites)
    }

    fn new(
        graph: &Graph,
        vertex: ArrangementId,
        input: VertexId,
        (keys, partition_keys): (&[datafusion::logical_expr::Expr], usize),
        form: Form,
    ) -> Result<Self> {
        let mut program = Program::new(&graph.rows(input).types);
        let (copies, keys) = (keys.iter().map(position_of).collect(), program.add_all(keys)?);
        let (paths, greatest_of) = (Path::all_to(graph, input)?, Vec::new());
        Ok(Self { vertex, paths, program, keys, copies, partition_keys, form, greatest_of })
    }

    fn of_aggregate(
        (plan, graph): (&Plan, &Graph),
        vertex: ArrangementId,
        aggregate: &Aggregate,
        schema: &Arc<Schema>,
    ) -> Result<Option<Self>> {
        let form = |extremes| Form::Groups(Arc::clone(schema), extremes);
        let keys = (&aggregate.keys[..], aggregate.partition_keys);
        let mut site = Self::new(graph, vertex, aggregate.input, keys, form(Vec::new()))?;
        let mut extremes = Vec::<Extreme>::new();
        for (index, (call, finisher)) in aggregate.calls.iter().zip(&schema.calls).enumerate() {
            let (Function::Min | Function::Max, Some(expr)) = (call.function, &call.argument)
            else {
                continue;
            };
            let (count, slot, is_max) =
                (finisher.slots[1], finisher.slots[2], call.function == Function::Max);
            let is_read = !plan.unread_calls.contains(&(vertex, index));
            if let Some(known) = extremes.iter_mut().find(|known| known.slot == slot) {
                known.is_read |= is_read;
            } else {
                let (filter, argument) =
                    (site.program.add_all(&call.filter)?, site.program.add(expr)?);
                extremes.push(Extreme { filter, argument, is_max, slot, count, is_read });
                site.greatest_of.push(position_of(expr).filter(|_| is_max));
            }
        }
        Ok((!extremes.is_empty()).then(|| Self { form: form(extremes), ..site }))
    }

    pub(crate) fn reads(&self, stream: RelationId) -> bool {
        self.paths.iter().any(|path| path.stream.id == stream)
    }

    /// The stream's column that a key copies or is a bucket of, and how far past the key it can be.
    pub(crate) fn origin_of_key(&self, path: &Path, key: usize) -> Option<(usize, i64)> {
        let (column, spread) = match self.program.scalar(self.keys[key]).bucket() {
            Some(bucket) => (bucket.column, bucket.width_micros - 1),
            None => (self.copies[key]?, 0),
        };
        Some((path.origin(column)?, spread))
    }

    pub(crate) fn decode_keys<'a>(
        &self,
        keys: impl Iterator<Item = &'a Vec<u8>>,
    ) -> Result<Vec<ArrayRef>> {
        let mut keys: Vec<&[u8]> = keys.map(Vec::as_slice).collect();
        codec::decode_keys(&self.program.types_of(&self.keys), &mut keys)
    }

    pub(crate) fn is_aggregate(&self) -> bool {
        matches!(self.form, Form::Groups(..))
    }

    pub(crate) fn contests(&self) -> usize {
        self.greatest_of.len()
    }

    pub(crate) fn limit(&self) -> usize {
        match &self.form {
            Form::Groups(..) => 1,
            Form::Top(ranking) => ranking.limit,
        }
    }

    /// Adds a stream's rows to their groups' tallies. Rows that fail enter no contest.
    pub(crate) fn enter(
        &self,
        stream: RelationId,
        rows: &Batch,
        wanted: Wanted,
        standings: &mut Standings,
    ) {
        for path in self.paths.iter().filter(|path| path.stream.id == stream) {
            let map = |rows, map: &Mapper| {
                map.map_rows(&rows, &map.all_columns(), &mut Errors::new(), None)
            };
            let rows = path.maps.iter().fold(rows.clone(), map);
            let places = self.place(&rows, wanted, standings);
            let placed: Vec<u32> =
                (0..rows.len() as u32).filter(|&row| places[row as usize].is_some()).collect();
            if placed.is_empty() {
                continue;
            }
            let (places, limit): (Vec<usize>, _) =
                (places.into_iter().flatten().collect(), self.limit());
            self.visit_entries(&rows.take(&placed), &mut |contest, row, entry| {
                let tally = &mut standings.groups[places[row]].1[contest];
                tally.rows += 1;
                tally.best.offer(entry, limit);
            });
        }
    }

    /// Each row's group among the standings.
    fn place(&self, rows: &Batch, wanted: Wanted, standings: &mut Standings) -> Vec<Option<usize>> {
        let frame = Frame::new(&self.program, &rows.columns, rows.len());
        let all = frame.select(&[]);
        let columns: Vec<_> = self.keys.iter().map(|&key| frame.values(key, &all).values).collect();
        let keys = codec::encode_keys(&columns, rows.len());
        let owners = match wanted {
            Wanted::All(all) => {
                codec::partitions_of(&columns[..self.partition_keys], rows.len(), all)
            }
            Wanted::Only(_) => vec![PartitionId(0); rows.len()],
        };
        let place = |(key, owner): (&[u8], PartitionId)| {
            if matches!(wanted, Wanted::Only(keys) if !keys.contains(key)) {
                return None;
            }
            standings.places.get(key).copied().or_else(|| {
                standings.places.insert(key.to_vec(), standings.groups.len());
                standings.groups.push((owner, vec![Tally::default(); self.contests()]));
                Some(standings.groups.len() - 1)
            })
        };
        keys.iter().zip(owners).map(place).collect()
    }

    /// Gives `visit` each contest's number, with each of its rows and that row's entry.
    fn visit_entries(&self, rows: &Batch, visit: &mut dyn FnMut(usize, usize, &[u8])) {
        let extremes = match &self.form {
            Form::Groups(_, extremes) => extremes,
            Form::Top(ranking) => {
                return ranking
                    .entries(rows)
                    .iter()
                    .enumerate()
                    .for_each(|(row, entry)| visit(0, row, entry));
            }
        };
        let frame = Frame::new(&self.program, &rows.columns, rows.len());
        for (contest, extreme) in extremes.iter().enumerate().filter(|(_, it)| it.is_read) {
            let passed = frame.select(&extreme.filter);
            let values = frame.values(extreme.argument, &passed).values;
            let entries: ByteRows = match extreme.slot {
                Slot::Word(_) => {
                    let words = extreme::words(&values, extreme.is_max);
                    let entries: Vec<_> = words.into_iter().map(entry_of_word).collect();
                    entries.iter().map(|entry| &entry[..]).collect()
                }
                _ => extreme::bytes(&values, extreme.is_max),
            };
            let nulls = values.logical_nulls();
            for row in passed.rows().iter().map(|&row| row as usize) {
                if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                    visit(contest, row, entries.get(row));
                }
            }
        }
    }

    /// The tallies of the groups with these ascending keys. One that is not stored has no rows.
    pub(crate) fn stored(
        &self,
        keys: &[&[u8]],
        get_many: impl FnOnce(&[&[u8]], &mut dyn FnMut(usize, &[u8])) -> Result<()>,
    ) -> Result<Vec<Vec<Tally>>> {
        let mut found = vec![Ok(vec![Tally::default(); self.contests()]); keys.len()];
        get_many(keys, &mut |index, value| found[index] = self.decode(value))?;
        found.into_iter().collect()
    }

    fn decode(&self, mut value: &[u8]) -> Result<Vec<Tally>> {
        let Form::Groups(schema, extremes) = &self.form else {
            let mut tally = Tally::default();
            while !value.is_empty() {
                tally.best.push(codec::take_bytes(&mut value)?);
            }
            return Ok(vec![tally]);
        };
        let mut states = States::new(&schema.layout, 1);
        states.add_encoded(0, &mut value)?;
        let tally = |extreme: &Extreme| match states.count(0, extreme.count) as u64 {
            0 => Tally::default(),
            rows => Tally { rows, best: best_in(&states, 0, extreme.slot) },
        };
        Ok(extremes.iter().map(tally).collect())
    }
}

/// The form that [`States::set_extreme`] takes.
fn entry_of_word(word: u64) -> [u8; 9] {
    let mut entry = [codec::PRESENT; 9];
    entry[1..].copy_from_slice(&(!word).to_be_bytes());
    entry
}

/// A group's extreme. A word of no rows is that of the worst value, which beats nothing.
pub(crate) fn best_in(states: &States, group: usize, slot: Slot) -> Best {
    match slot {
        Slot::Word(_) => [&entry_of_word(states.word(group, slot))[..]].into_iter().collect(),
        _ => states.long(group, slot).into_iter().collect(),
    }
}
