//! The units of work that a plan is made of.

use std::sync::Arc;

use arrow::datatypes::DataType;
use tidemark_base::{ArrangementId, CohortId, PartitionId, RelationId, Result};

use crate::operators::aggregate::{Combine, Gathering, Groups, Interest, Layout, Merge, Rollups};
use crate::operators::map::Mapper;
use crate::operators::table::Table;
use crate::operators::top::Ranking;
use crate::row::mail::{Address, Letters, Outbox};
use crate::row::meter::Meter;
use crate::runtime::import::Import;
use crate::runtime::read::Stored;
use crate::{Batch, Errors, Multiset, Need, Operator, codec};

/// Rows are combined this many at a time, so that their columns and groups stay in cache.
pub(crate) const BATCH_ROWS: usize = 8192;

/// The stage of the tasks that readers run. Owners spend theirs judging guarded writes.
pub(crate) const READERS: usize = 0;

/// A task's position in its plan. Its inputs have lower ones.
pub(crate) type TaskId = usize;

/// The port from which a reader sends a map's errors.
pub(crate) const FAILURES: usize = 1;

#[derive(Debug)]
pub(crate) struct Task {
    pub work: Work,
    /// The tasks whose flows or letters it takes.
    pub inputs: Vec<TaskId>,
    pub stage: usize,
    /// The columns of its flow.
    pub types: Vec<DataType>,
    /// The columns whose key's owner has each row of its flow.
    pub placed_by: Option<Vec<usize>>,
    /// Absent for a keyed table.
    pub cohort: Option<CohortId>,
    /// The first of its vertex's arrangements.
    pub state: ArrangementId,
    /// Names its errors within its cohort, in this plan and every later one.
    pub site: Option<u64>,
}

impl Task {
    /// Whether its flow may be a part of a change, given that of each task. An aggregate has one
    /// row for each key, whatever it has been given.
    pub fn passes_on(&self, is_partial: &[bool]) -> bool {
        !matches!(
            self.work,
            Work::Send(Sender::Combine(_)) | Work::RollupMerge { .. } | Work::RollupRepair { .. }
        ) && self.inputs.iter().any(|&input| is_partial[input])
    }
}

#[derive(Debug)]
pub(crate) enum Work {
    Stream(RelationId),
    Table(Table),
    /// Passes on a table's or view's changes, or all of its rows if the cohort is filled at once.
    Import(Arc<Stored>),
    /// The same for a cohort that is filled over several epochs.
    SlicedImport(Box<Import>),
    Values(Batch),
    Map(Mapper),
    /// Counts a view's rows and raises its errors. It makes the rows only if they are imported.
    View {
        id: RelationId,
        name: String,
        stored: Arc<Stored>,
        is_imported: bool,
    },
    Union,
    /// Passes on rows that a reader sends as they are, unless they are too many for one epoch.
    Spool,
    Send(Sender),
    /// Takes the rows of a [`Sender::Rows`], or a rollup's lost groups.
    Receive,
    Operator {
        operator: Arc<dyn Operator>,
        input_types: Vec<Vec<DataType>>,
    },
    Arrange(Multiset),
    /// Adds up one family's letters from a [`Sender::Combine`].
    Gather {
        family: usize,
        layout: Arc<Layout>,
    },
    Merge(Merge),
    /// Takes the shortlists from one port of a [`Sender::Combine`].
    Top(Arc<Ranking>, usize),
    /// Takes the dimension's changes.
    Reprobe(Arc<Rollups>),
    /// Takes the facts' changes, after the reprobe that is its second input.
    Probe(Arc<Rollups>),
    RollupMerge {
        rollups: Arc<Rollups>,
        member: usize,
    },
    /// Takes the keys of the groups that have lost an extreme.
    Rescan {
        rollups: Arc<Rollups>,
        member: usize,
        reprobe: TaskId,
    },
    RollupRepair {
        rollups: Arc<Rollups>,
        member: usize,
    },
}

impl Work {
    /// The map that this applies to its input, and the columns that it needs of the result.
    pub fn mapping(&self) -> Option<(&Mapper, Vec<usize>)> {
        match self {
            Self::Map(mapper) => Some((mapper, mapper.all_columns())),
            Self::View { stored, is_imported, .. } => {
                let mapper = &stored.mapper;
                let all = is_imported.then(|| mapper.all_columns());
                Some((mapper, all.unwrap_or_else(|| mapper.computed_columns())))
            }
            _ => None,
        }
    }
}

/// Tells each merge who takes its flow, and what they see of it.
pub(crate) fn narrow_merges(tasks: &mut [Task]) {
    for id in 0..tasks.len() {
        let (earlier, later) = tasks.split_at_mut(id + 1);
        let Work::Merge(merge) = &mut earlier[id].work else { continue };
        let (mut interest, mut sees_all) = (Interest::default(), false);
        for (follower, task) in (id + 1..).zip(later).filter(|(_, it)| it.inputs.contains(&id)) {
            merge.followers.push(follower);
            match task.work.mapping() {
                Some((mapper, wanted)) => mapper.declare(&wanted, &merge.schema, &mut interest),
                None => sees_all |= !matches!(task.work, Work::Probe(_)),
            }
        }
        merge.interest = (!sees_all).then_some(interest);
    }
}

/// What a task hands to later ones in the same partition.
pub(crate) enum Flow {
    Rows(Batch),
    Groups(Box<Groups>),
    Gathered(Box<Gathering>),
}

/// One for each input of a task, unless it is empty.
pub(crate) type Flows = Vec<Option<Arc<Flow>>>;

impl Flow {
    /// Raises a task's limits for this input.
    pub fn earn(&self, meter: &Meter) {
        match self {
            Self::Rows(rows) => meter.earn(rows),
            Self::Groups(groups) => {
                let (keys, versions) = (&groups.keys, &groups.versions);
                let bytes = 2 * keys.size_bytes() + versions.len() * versions.group_bytes();
                meter.earn_for(versions.len(), bytes);
            }
            Self::Gathered(_) => {}
        }
    }

    pub fn rows(&self) -> &Batch {
        let Self::Rows(rows) = self else { unreachable!("the plan gives this task rows") };
        rows
    }

    pub fn groups(&self) -> &Groups {
        let Self::Groups(groups) = self else { unreachable!("the plan gives this task groups") };
        groups
    }

    pub fn map(
        &self,
        mapper: &Mapper,
        wanted: &[usize],
        errors: &mut Errors,
        meter: Option<&Meter>,
    ) -> Result<Batch> {
        match self {
            Self::Groups(groups) => mapper.map_groups(groups, wanted, errors, meter),
            _ => Ok(mapper.map_rows(self.rows(), wanted, errors, meter)),
        }
    }
}

/// Turns rows into letters, at a reader or an owner.
#[derive(Debug)]
pub(crate) enum Sender {
    Rows(Need),
    Combine(Arc<Combine>),
}

/// Posts each row as a letter from the row to its weight.
/// Returns each row's partition, unless all get it.
pub(crate) fn post_rows(
    rows: &Batch,
    need: &Need,
    from: Address,
    outbox: &mut Outbox,
) -> Vec<PartitionId> {
    let (values, partitions) =
        (codec::encode_values(&rows.columns, rows.len()), outbox.partitions());
    let owners = match need {
        Need::By(columns) => codec::partitions_of(&rows.select(columns), rows.len(), partitions),
        Need::Anywhere => values.iter().map(|row| codec::partition_of(row, partitions)).collect(),
        Need::Everywhere => Vec::new(),
    };
    let mut weight = Vec::new();
    for (index, row) in values.iter().enumerate() {
        weight.clear();
        codec::put_varint(&mut weight, rows.weights[index]);
        match owners.get(index) {
            Some(&owner) => outbox.post(from, owner, row, |value| value.extend_from_slice(&weight)),
            None => outbox.broadcast(from, row, &weight),
        }
    }
    owners
}

pub(crate) fn receive_rows(types: &[DataType], letters: &Letters) -> Result<Batch> {
    let (mut rows, mut weights): (Vec<&[u8]>, Vec<&[u8]>) = letters.open()?.into_iter().unzip();
    let weights = weights.iter_mut().map(codec::take_varint).collect::<Result<_>>()?;
    Ok(Batch::new(codec::decode_values(types, &mut rows)?, weights))
}
