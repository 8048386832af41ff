//! Reading this node's replicas at the query's epoch.
//!
//! A *unit* is a region of a stream, or a partition of a view or keyed table.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::datasource::TableType;
use datafusion::error::Result as DataFusionResult;
use datafusion::logical_expr::Expr;
use datafusion::physical_plan::ExecutionPlan;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tidemark_base::stop::RaiseOnDrop;
use tidemark_base::{Code, Error, GroupId, Position, RegionId, Result, Stop, env};
use tidemark_catalog::Relation;
use tidemark_dataflow::{Expiry, Read};
use tidemark_node::Cutoff;
use tidemark_sql::external;
use tidemark_storage::{Amount, Batches, Condition, Filter, Piece, Test, Value};

use crate::lanes::MAX_FETCHES;
use crate::leaf::{Leaf, yielding};
use crate::run::{Context, is_transient};
use crate::state_reads::read_state;
use crate::tables::scan_schema;
use crate::task::Over;
use crate::task::pile::Pile;
use crate::{Rows, prune, workspace};

/// A scan fetches about this many objects at a time, and at least two for each of its partitions.
/// A lookup takes only a few pages of each, and so as many as its lane allows.
const OBJECTS_AT_ONCE: usize = 16;
const LOOKUP_KEYS: usize = 8;

/// Some units of a relation, all of which this node holds.
pub(crate) struct Scan {
    pub(crate) context: Arc<Context>,
    pub(crate) relation: Arc<Relation>,
    pub(crate) units: Vec<u32>,
    pub(crate) estimated_rows: u64,
    /// Given if it trades with other replicas.
    pub(crate) pile: Option<Arc<Pile>>,
}

impl fmt::Debug for Scan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Scan of {} in {:?}", self.relation.name, self.units)
    }
}

impl TableProvider for Scan {
    fn schema(&self) -> SchemaRef {
        scan_schema(&self.relation)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    // Written without `async_trait`, which makes the compiler prove again that every plan is `Send`.
    fn scan<'a, 'b, 'c, 'd, 'future>(
        &'a self,
        _: &'b dyn Session,
        projection: Option<&'c Vec<usize>>,
        filters: &'d [Expr],
        _: Option<usize>,
    ) -> BoxFuture<'future, DataFusionResult<Arc<dyn ExecutionPlan>>>
    where
        'a: 'future,
        'b: 'future,
        'c: 'future,
        'd: 'future,
    {
        self.plan(projection, filters)
    }
}

impl Scan {
    fn plan<'a>(
        &'a self,
        projection: Option<&'a Vec<usize>>,
        filters: &'a [Expr],
    ) -> BoxFuture<'a, DataFusionResult<Arc<dyn ExecutionPlan>>> {
        Box::pin(async move {
            let schema = self.schema();
            let projection =
                projection.cloned().unwrap_or_else(|| (0..schema.fields().len()).collect());
            let schema = Arc::new(schema.project(&projection)?);
            let leaf = match self.relation.is_stream() {
                true => self.of_stream(schema, projection, filters).await,
                false => self.of_state(schema, &projection, filters),
            };
            Ok(Arc::new(leaf.map_err(external)?) as _)
        })
    }

    fn of_state(&self, schema: SchemaRef, projection: &[usize], filters: &[Expr]) -> Result<Leaf> {
        let read = Arc::new(plan_read(&self.context, &self.relation, projection, filters)?);
        let (context, units) = (self.context.clone(), self.units.clone());
        let partitions = units.len().clamp(1, context.partitions());
        let open = move |partition| {
            let share = units.iter().copied().skip(partition).step_by(partitions).collect();
            read_state(context.clone(), read.clone(), share)
        };
        Ok(Leaf::new(schema, partitions, self.estimated_rows, Arc::new(open)))
    }

    async fn of_stream(
        &self,
        schema: SchemaRef,
        projection: Vec<usize>,
        filters: &[Expr],
    ) -> Result<Leaf> {
        let (context, relation) = (&self.context, &self.relation);
        let filter = prune::storage_filter(relation, filters);
        let cutoff = Cutoff::at(relation, context.snapshot()?);
        let cutoff = cutoff.filter(|cutoff| !rules_out_expired(&filter, cutoff.expiry));
        let scan = Arc::new(StreamScan {
            context: context.clone(),
            relation: relation.clone(),
            projection,
            filter,
            cutoff,
            pile: self.pile.clone().unwrap_or_default(),
        });
        let mut pieces = Vec::new();
        for region in self.units.iter().copied().map(RegionId) {
            pieces.extend(scan.pieces_of(region).await?.into_iter().map(|piece| (region, piece)));
        }
        if context.lane().turns.is_none() {
            let widest = pieces.iter().map(|(_, piece)| scan.batch_bytes(piece)).max();
            context.workspace.admit(widest.unwrap_or(0), 0).await?;
        }
        let objects = pieces.iter().filter(|(_, piece)| piece.is_cold()).count();
        let partitions = scan.pile.fill(&context.engine, pieces, context.partitions())?;
        let at_once = if scan.is_by_key() { MAX_FETCHES } else { OBJECTS_AT_ONCE };
        let ahead = objects.div_ceil(partitions).clamp(1, (at_once / partitions).max(2));
        let open = move |partition| scan.clone().drain(scan.pile.open(partition), ahead);
        Ok(Leaf::new(schema, partitions, self.estimated_rows, Arc::new(open)))
    }
}

struct StreamScan {
    context: Arc<Context>,
    relation: Arc<Relation>,
    projection: Vec<usize>,
    filter: Filter,
    cutoff: Option<Cutoff>,
    pile: Arc<Pile>,
}

impl StreamScan {
    async fn pieces_of(&self, region: RegionId) -> Result<Vec<Piece>> {
        self.context.pieces_in(region, &self.relation, &self.filter).await
    }

    fn is_by_key(&self) -> bool {
        self.filter.conditions.iter().any(|Condition { column, test }| {
            self.relation.shard_by() == Some(*column)
                && matches!(test, Test::OneOf(keys) if keys.len() <= LOOKUP_KEYS)
        })
    }

    /// About the size of a piece's batches.
    fn batch_bytes(&self, piece: &Piece) -> usize {
        let Amount { rows, plain_bytes } =
            piece.amount_within(Position(0), *piece.positions().end());
        let width = |&index: &usize| match self.relation.columns.get(index) {
            Some(column) => column.data_type.arrow().primitive_width(),
            None => Some(size_of::<Position>()),
        };
        let fixed_bytes = self.projection.iter().map(width).sum::<Option<usize>>();
        let bytes = fixed_bytes.map_or(plain_bytes as usize, |bytes| bytes * rows as usize);
        workspace::batch_bytes(rows as usize, bytes, rows as usize)
    }

    /// Decodes on the lane's own threads, and lets other tasks in after each batch. It has `ahead`
    /// pieces in hand, so that objects are fetched while others are decoded.
    fn drain(self: Arc<Self>, round: usize, ahead: usize) -> Rows {
        let each = stream::unfold(self, move |scan| async move {
            let (region, piece) = scan.next_piece(round).await?;
            let context = scan.context.clone();
            let failed = move |error| context.replica_failed(GroupId::Region(region), error);
            let rows = |all: Batches| yielding(all.map(move |batch| batch.map_err(&failed)));
            Some((scan.open(piece).map(rows), scan))
        });
        each.buffered(ahead).flatten().boxed()
    }

    /// An object waits for its store on a thread of its own, which no other query needs.
    fn open(self: &Arc<Self>, piece: Piece) -> BoxFuture<'static, Batches> {
        if !piece.is_cold() {
            return std::future::ready(self.read(&piece)).boxed();
        }
        let (scan, stop) = (self.clone(), RaiseOnDrop(Stop::new()));
        let opened = self.context.lane().spawn(async move {
            let (context, signal) = (scan.context.clone(), stop.0.clone());
            let (lane, _stop) = (context.lane(), stop);
            let _thread = lane.fetches.acquire().await;
            let read = move || signal.during(|| env::contain(|| Ok(scan.read(&piece))));
            lane.threads.spawn_blocking(read).await.map_err(crate::run::task_failed)?
        });
        opened.map(|all| all.unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))).boxed()
    }

    /// A lot that cannot be read here is left out of the ledger, which the gateway then notices.
    async fn next_piece(&self, round: usize) -> Option<(RegionId, Piece)> {
        loop {
            if let Some(next) = self.pile.next(round) {
                return Some(next);
            }
            let (number, lot) = self.pile.ask(&self.context.engine).await?;
            let all = self.pieces_of(lot.region).await.ok()?;
            let parts = all.into_iter().filter_map(|piece| lot.part_of(piece)).collect();
            self.pile.accept(number, lot.region, parts).then_some(())?;
            self.context.tally.lock().taken_lots += 1;
        }
    }

    fn read(&self, piece: &Piece) -> Batches {
        let Self { relation, projection, filter, .. } = self;
        match self.cutoff.as_ref().filter(|it| piece.may_match(relation, &it.filter())) {
            Some(cutoff) => cutoff.read(piece, relation, projection, filter),
            None => piece.read(relation, projection, filter),
        }
    }
}

/// Whether the query's own conditions already drop every row that has expired.
fn rules_out_expired(filter: &Filter, expiry: Expiry) -> bool {
    filter.conditions.iter().any(|Condition { column, test }| {
        *column == expiry.column
            && matches!(test, Test::Between { low: Some(Value::Int(low)), .. } if *low >= expiry.oldest_kept)
    })
}

pub(crate) fn plan_read(
    context: &Context,
    relation: &Relation,
    projection: &[usize],
    filters: &[Expr],
) -> Result<Read> {
    let node = &context.engine.node;
    let snapshot = context.snapshot()?;
    let read = node.plan(snapshot)?.read_by(
        relation.id,
        projection,
        filters,
        snapshot.partitions(),
        |it| snapshot.expiry_time(it),
    );
    Ok(read?.within(node.query_budget().clone()).with_sketches(node.sketches().clone()))
}

impl Context {
    /// Notes that a local replica could not be read, so that a retry asks another.
    pub(crate) fn replica_failed(&self, group: GroupId, mut error: Error) -> Error {
        if error.code == Code::CORRUPTED {
            self.engine.node.report_damage(group, &error);
            // If rows have been sent, the retry is the client's.
            if self.engine.node.replicas(group).len() > 1 {
                error = Code::RETRY.error(error.message);
            }
        }
        self.shuns_own_replicas.fetch_or(is_transient(&error), Relaxed);
        error
    }

    /// Whether this node is the one to read all of these units.
    pub(crate) fn has_all(&self, over: &Over, units: &[u32]) -> Result<bool> {
        let own = self.engine.node.id();
        Ok(!self.shuns_own_replicas.load(Relaxed)
            && self.engine.place(over, units, false, &[])?.keys().eq([&own]))
    }
}
