//! Readers, owners and their state in one thread.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_empty_array};
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use tidemark_base::Parcel;
use tidemark_base::*;
use tidemark_catalog::{Catalog, Column, ColumnType, Kind, Op, Relation};
use tidemark_dataflow::*;
use tidemark_state::MemoryState;

pub type Row = Vec<ScalarValue>;
pub type Part = (Arc<Relation>, Op, Vec<Row>);

pub fn columns(types: &[DataType], rows: &[Row]) -> Vec<ArrayRef> {
    let column = |(index, data_type): (usize, _)| match rows {
        [] => new_empty_array(data_type),
        _ => ScalarValue::iter_to_array(rows.iter().map(|row: &Row| row[index].clone())).unwrap(),
    };
    types.iter().enumerate().map(column).collect()
}

fn record_batch(table: &Relation, rows: &[Row]) -> RecordBatch {
    let types: Vec<_> = table.columns.iter().map(|column| column.data_type.arrow()).collect();
    RecordBatch::try_new(table.schema(), columns(&types, rows)).unwrap()
}

pub struct Cluster {
    pub catalog: Catalog,
    pub graphs: Vec<Arc<Graph>>,
    pub epoch: Epoch,
    pub states: Vec<MemoryState>,
    pub errors: BTreeMap<RelationId, Error>,
    pub row_counts: BTreeMap<RelationId, i64>,
    /// What the tables should hold.
    pub tables: BTreeMap<RelationId, Vec<Row>>,
    pub random: fastrand::Rng,
    plan: Arc<Plan>,
    owners: Vec<Owner>,
    is_plan_stale: bool,
    pub duties: Duties,
}

impl Cluster {
    pub fn new(partitions: u32, seed: u64) -> Self {
        Self {
            catalog: Catalog::default(),
            graphs: Vec::new(),
            epoch: Epoch(0),
            states: vec![MemoryState::default(); partitions as usize],
            errors: BTreeMap::new(),
            row_counts: BTreeMap::new(),
            tables: BTreeMap::new(),
            random: fastrand::Rng::with_seed(seed),
            plan: Arc::default(),
            owners: (0..partitions)
                .map(|id| {
                    Owner::new(
                        PartitionId(id),
                        Threads { most: 3 - id as usize % 3, bytes_each: 1, rows_each: 50 },
                    )
                })
                .collect(),
            duties: Duties::default(),
            is_plan_stale: false,
        }
    }

    /// Adds a relation whose columns have the names that [`col`] gives.
    pub fn create(&mut self, types: &[ColumnType], kind: Kind) -> Arc<Relation> {
        let column = |(index, &data_type)| Column::new(format!("c{index}"), data_type, true);
        let id = RelationId(self.catalog.relations.len() as u32 + 1);
        let columns = types.iter().enumerate().map(column).collect();
        let relation = Arc::new(Relation { id, ..Relation::new(format!("r{id}"), columns, kind) });
        self.catalog.relations.insert(id, Arc::clone(&relation));
        self.is_plan_stale = true;
        relation
    }

    pub fn publish(
        &mut self,
        graph: &mut Graph,
        vertex: VertexId,
        filter: Vec<Expr>,
        columns: Vec<Expr>,
    ) -> Arc<Relation> {
        let scalar = |expr| Scalar::new(expr, &graph.rows(vertex).types).unwrap();
        let types: Vec<_> = columns
            .iter()
            .map(|expr| ColumnType::holding(scalar(expr).data_type()).unwrap())
            .collect();
        let view =
            self.create(&types, Kind::View { query: String::new(), sources: BTreeMap::new() });
        graph.publish(view.id, Output { vertex, filter, columns, index: None }).unwrap();
        view
    }

    /// Adds a vertex, and a view of all of it.
    pub fn view(&mut self, graph: &mut Graph, vertex: Vertex) -> (VertexId, Arc<Relation>) {
        let vertex = graph.add(vertex).unwrap();
        let columns = (0..graph.rows(vertex).types.len()).map(col).collect();
        (vertex, self.publish(graph, vertex, Vec::new(), columns))
    }

    pub fn drop_relation(&mut self, id: RelationId) {
        Arc::make_mut(self.catalog.relations.get_mut(&id).unwrap()).dropped = true;
        self.is_plan_stale = true;
    }

    /// Commits an epoch, and returns the positions in `writes` of those that it rejects.
    pub fn commit(&mut self, writes: &[Vec<Part>]) -> Vec<usize> {
        let previous = Arc::clone(&self.plan);
        if std::mem::take(&mut self.is_plan_stale) {
            self.plan = Arc::new(Plan::new(&self.catalog, &self.graphs).unwrap());
        }
        self.epoch = self.epoch.next();
        let (plan, partitions) = (Arc::clone(&self.plan), self.owners.len() as u32);
        let step = Step::new(
            plan,
            previous,
            self.epoch,
            Timestamp(0),
            Timestamp(0),
            partitions,
            self.duties.clone(),
        );
        let mut parcels = self.read_writes(&step, writes);
        for (owner, state) in self.owners.iter_mut().zip(&self.states) {
            owner.begin(Arc::clone(&step), Arc::new(state.clone()), Default::default());
        }
        for stage in 0..step.stages() {
            assert!(parcels.iter().all(|parcel| parcel.bytes.len() <= 8 << 20));
            self.random.shuffle(&mut parcels);
            let arrived = std::mem::take(&mut parcels);
            for (id, owner) in self.owners.iter_mut().enumerate() {
                let own = arrived.iter().filter(|parcel| parcel.partition.index() == id);
                parcels.extend(
                    owner.run_stage(stage, own.map(|p| p.bytes.clone()).collect()).unwrap(),
                );
            }
        }
        assert!(parcels.is_empty());
        self.errors.clear();
        self.duties.queues.clear();
        let mut rejected = Vec::new();
        for (owner, state) in self.owners.iter_mut().zip(&mut self.states) {
            let outcome = owner.finish().unwrap();
            state.apply(&outcome.changes);
            self.errors.extend(outcome.errors);
            self.duties.queues.extend(outcome.queues);
            rejected.extend(outcome.rejected.iter().map(|at| at.position.index()));
            for view in outcome.views {
                *self.row_counts.entry(view.id).or_default() += view.row_delta;
            }
        }
        let accepted =
            writes.iter().enumerate().filter(|(position, _)| !rejected.contains(position));
        accepted.flat_map(|(_, write)| write).for_each(|part| self.remember(part));
        rejected
    }

    fn read_writes(&mut self, step: &Arc<Step>, writes: &[Vec<Part>]) -> Vec<Parcel> {
        let mut readers = [(); 3].map(|()| Reader::new(Arc::clone(step)));
        let streams = self.tables.iter().filter(|(id, _)| self.catalog.relations[id].is_stream());
        for (stream, rows) in streams.flat_map(|(id, rows)| rows.chunks(50).map(move |it| (id, it)))
        {
            let rows = record_batch(&self.catalog.relations[stream], rows);
            for cohort in step.new_cohorts() {
                readers[self.random.usize(..3)].push_history(cohort, *stream, &rows).unwrap();
            }
        }
        for (position, write) in writes.iter().enumerate() {
            let at = WriteAt { region: RegionId(0), position: Position(position as u64) };
            let guarded = write.iter().any(|part| part.1 != Op::Insert);
            let reader = &mut readers[self.random.usize(..3)];
            for (table, op, rows) in write {
                reader.push(at, guarded, table.id, *op, &record_batch(table, rows)).unwrap();
            }
        }
        readers.into_iter().flat_map(|reader| reader.finish().unwrap()).collect()
    }

    fn remember(&mut self, (table, op, rows): &Part) {
        let stored = self.tables.entry(table.id).or_default();
        for row in rows {
            if let Kind::Keyed { primary_key } = &table.kind {
                stored.retain(|old| primary_key.iter().any(|&key| old[key] != row[key]));
            }
            if !matches!(op, Op::Delete { .. }) {
                stored.push(row.clone());
            }
        }
    }

    /// The rows that a read gives, and how many partitions it asks.
    pub fn read_where(&self, relation: &Relation, filters: &[Expr]) -> (Vec<Row>, usize) {
        let projection: Vec<usize> = (0..relation.columns.len()).collect();
        let read = self
            .plan
            .read(relation.id, &projection, filters, self.states.len() as u32, Timestamp(0))
            .unwrap();
        let mut rows = Vec::new();
        for partition in read.partitions() {
            let mut emit = |batch: RecordBatch| {
                let row = |row| {
                    batch
                        .columns()
                        .iter()
                        .map(|c| ScalarValue::try_from_array(c, row).unwrap())
                        .collect()
                };
                rows.extend((0..batch.num_rows()).map(row));
                true
            };
            read.rows(&self.states[partition.index()], &mut emit).unwrap();
        }
        (rows, read.partitions().len())
    }

    pub fn read(&self, relation: &Relation) -> Vec<String> {
        show(&self.read_where(relation, &[]).0)
    }
}

/// Rows as sorted text, in which -0 is 0.
pub fn show(rows: &[Row]) -> Vec<String> {
    let value = |value: &ScalarValue| match value {
        ScalarValue::Float64(Some(float)) => format!("{:?}", float + 0.0),
        _ => value.to_string(),
    };
    let mut lines: Vec<String> =
        rows.iter().map(|row| row.iter().map(value).collect::<Vec<_>>().join(" ")).collect();
    lines.sort();
    lines
}
