//! A join of points to [periods](tidemark_dataflow::operators::periods). It takes the place of
//! DataFusion's, which would test every pair of rows that have one key.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, RecordBatch, RecordBatchOptions, UInt32Array,
    new_null_array,
};
use arrow::compute::{cast, concat_batches, take};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{JoinSide, JoinType, NullEquality};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::{Expr, binary_expr, ident};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, IsNullExpr};
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, PartitionMode};
use datafusion::physical_plan::{ExecutionPlanProperties, Partitioning};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType;
use tidemark_dataflow::operators::periods::{Period, PeriodIndex, points};
use tidemark_dataflow::{ByteRows, codec};
use tidemark_sql::batch::size_bytes;
use tidemark_sql::error;
use tokio::sync::OnceCell;

use super::{BATCH_BYTES, reservation};
use crate::Rows;
use crate::batching::{Plan, leaf_like, rows_of, widest_bytes};
use crate::stopping::unguarded;
use crate::task::blocks::BATCH_ROWS;

/// A row of the periods' side is kept once, twice while they are joined, and its key again.
const BUILT_COPIES: usize = 2;
const BYTES_PER_KEY: usize = 48;

struct Join {
    inputs: [Plan; 2],
    keys: [Vec<PhysicalExprRef>; 2],
    period: Period,
    /// All its conditions, unless the search alone finds just the pairs that pass.
    filter: Option<JoinFilter>,
    keeps_unmatched: bool,
    /// For each column of the result, its side and its place there.
    columns: Vec<(usize, usize)>,
    schema: SchemaRef,
    is_partitioned: bool,
    /// The periods, if all partitions use the same.
    shared: OnceCell<Result<Arc<Built>>>,
    task: Arc<TaskContext>,
}

struct Built {
    rows: RecordBatch,
    numbers: HashMap<Box<[u8]>, u32, foldhash::fast::RandomState>,
    index: PeriodIndex,
    widest_bytes: usize,
    _memory: MemoryReservation,
}

/// The same join by a search, if it is one of points to periods.
pub(crate) fn by_search(node: &Plan, task: &Arc<TaskContext>) -> Option<Plan> {
    let (kind, on, filter, projection, is_partitioned) = match node.downcast_ref::<HashJoinExec>() {
        Some(it) if it.null_equality() == NullEquality::NullEqualsNull => return None,
        Some(it) => (
            it.join_type(),
            it.on(),
            it.filter()?,
            &it.projection,
            *it.partition_mode() == PartitionMode::Partitioned,
        ),
        None => {
            let it = node.downcast_ref::<NestedLoopJoinExec>()?;
            (it.join_type(), &[][..], it.filter()?, it.projection(), false)
        }
    };
    let inputs = [0, 1].map(|side| node.children()[side].clone());
    let types = inputs
        .each_ref()
        .map(|it| Vec::from_iter(it.schema().fields().iter().map(|it| it.data_type().clone())));
    let (width, terms) = (types[0].len(), split_conjunction(unguarded(filter.expression())));
    let position = |column: &Expr| {
        let place = &filter.column_indices()[column.try_as_col()?.name.parse::<usize>().ok()?];
        Some(place.index + if place.side == JoinSide::Left { 0 } else { width })
    };
    let period = Period::among(
        &Vec::from_iter(terms.iter().copied().filter_map(logical)),
        position,
        [&types[0], &types[1]],
    )?;
    let keeps_unmatched = *kind == [JoinType::Left, JoinType::Right][period.side];
    // Rows come in another order, and here in another partition, than DataFusion has planned for.
    let moves_rows = period.side == 0
        && !is_partitioned
        && matches!(node.output_partitioning(), Partitioning::Hash(_, 2..));
    if *kind != JoinType::Inner && !keeps_unmatched
        || moves_rows
        || node.output_ordering().is_some()
    {
        return None;
    }
    let all = || Vec::from_iter(0..width + types[1].len());
    let columns = projection.as_ref().map_or_else(all, |it| it.to_vec()).into_iter();
    let join = Arc::new(Join {
        inputs,
        keys: <(Vec<_>, Vec<_>)>::from_iter(on.iter().cloned()).into(),
        period,
        filter: (terms.len() > 2 || period.may_have_null()).then(|| filter.clone()),
        keeps_unmatched,
        columns: columns.map(|at| at.checked_sub(width).map_or((0, at), |at| (1, at))).collect(),
        schema: node.schema(),
        is_partitioned,
        shared: OnceCell::new(),
        task: task.clone(),
    });
    let limit = node.fetch().unwrap_or(usize::MAX);
    Some(leaf_like(node, move |partition| {
        super::limited(stream::once(join.clone().start(partition)).try_flatten().boxed(), limit)
    }))
}

/// A condition of only columns, each named by its place.
fn logical(term: &PhysicalExprRef) -> Option<Expr> {
    if let Some(binary) = term.downcast_ref::<BinaryExpr>() {
        return Some(binary_expr(logical(binary.left())?, *binary.op(), logical(binary.right())?));
    }
    match term.downcast_ref::<IsNullExpr>() {
        Some(test) => Some(logical(test.arg())?.is_null()),
        None => Some(ident(term.downcast_ref::<Column>()?.index().to_string())),
    }
}

impl Join {
    /// Unless it is partitioned, the left side is one partition, which meets all of the right.
    async fn start(self: Arc<Self>, partition: usize) -> Result<Rows> {
        let built = match (self.is_partitioned, self.period.side) {
            (true, _) => self.build(partition..partition + 1).await?,
            (false, 1) => self.shared.get_or_init(|| self.build(0..1)).await.clone()?,
            (false, _) if partition > 0 => return Ok(stream::empty().boxed()),
            (false, _) => {
                self.build(0..self.inputs[1].output_partitioning().partition_count()).await?
            }
        };
        let batches = rows_of(&self.inputs[self.period.side], partition, &self.task);
        let probes = batches.map(move |rows| Probe::new(self.clone(), built.clone(), rows?));
        let yielding = |batch| async {
            tokio::task::coop::consume_budget().await;
            batch
        };
        Ok(probes.map_ok(stream::iter).try_flatten().then(yielding).boxed())
    }

    async fn build(&self, partitions: Range<usize>) -> Result<Arc<Built>> {
        let (side, memory, mut batches) =
            (1 - self.period.side, reservation(&self.task), Vec::new());
        let mut all =
            stream::select_all(partitions.map(|it| rows_of(&self.inputs[side], it, &self.task)));
        while let Some(batch) = all.try_next().await? {
            let of_index = batch.num_rows() * (PeriodIndex::BYTES_PER_ROW + BYTES_PER_KEY);
            memory.try_grow(size_bytes(&batch) * BUILT_COPIES + of_index).map_err(error)?;
            batches.push(batch);
        }
        let rows =
            concat_batches(&self.inputs[side].schema(), &batches).map_err(Error::internal)?;
        drop(batches);
        let ((columns, keys), mut numbers) = (self.keys_of(side, &rows)?, HashMap::default());
        let number = |row: usize| {
            let next = numbers.len() as u32;
            columns
                .iter()
                .all(|it| it.is_valid(row))
                .then(|| *numbers.entry(Box::from(keys.get(row))).or_insert(next))
        };
        let numbered: Vec<_> = (0..rows.num_rows()).map(number).collect();
        let index =
            PeriodIndex::new(&self.period, rows.columns(), numbered.into_iter(), numbers.len())?;
        Ok(Arc::new(Built {
            widest_bytes: widest_bytes(&rows),
            rows,
            numbers,
            index,
            _memory: memory,
        }))
    }

    fn keys_of(&self, side: usize, rows: &RecordBatch) -> Result<(Vec<ArrayRef>, ByteRows)> {
        let column = |key: &PhysicalExprRef| {
            let values =
                key.evaluate(rows).and_then(|it| it.into_array(rows.num_rows())).map_err(error)?;
            let held =
                ColumnType::holding(values.data_type()).map_or(DataType::Utf8, ColumnType::arrow);
            cast(&values, &held).map_err(Error::internal)
        };
        let columns: Vec<_> = self.keys[side].iter().map(column).collect::<Result<_>>()?;
        let keys = codec::encode_keys(&columns, rows.num_rows());
        Ok((columns, keys))
    }
}

/// The result for one batch of points.
struct Probe {
    join: Arc<Join>,
    built: Arc<Built>,
    rows: RecordBatch,
    points: Int64Array,
    /// For each row, where its periods that have yet to be found are.
    places: Vec<Range<usize>>,
    next_row: usize,
    is_matched: Vec<bool>,
    most_pairs: usize,
}

impl Probe {
    fn new(join: Arc<Join>, built: Arc<Built>, rows: RecordBatch) -> Result<Self> {
        let ((_, keys), points) =
            (join.keys_of(join.period.side, &rows)?, points(rows.column(join.period.point))?);
        // A NULL is looked for before all other points, where the periods without a start are.
        let points = match join.period.may_have_null() && points.null_count() > 0 {
            true => Int64Array::from_iter_values(points.iter().map(|it| it.unwrap_or(i64::MIN))),
            false => points,
        };
        let mut last = None::<(&[u8], _)>;
        let places = points.iter().zip(keys.iter()).map(|(point, key)| {
            // A stream's rows often come sorted by their key.
            let (_, number) = *last.insert(
                last.filter(|(own, _)| codec::same(own, key))
                    .unwrap_or_else(|| (key, built.numbers.get(key).copied())),
            );
            number.zip(point).map_or(0..0, |(key, point)| built.index.places(key, point))
        });
        let (places, is_matched) = (places.collect(), vec![!join.keeps_unmatched; rows.num_rows()]);
        let most_pairs = (BATCH_BYTES.0 / (built.widest_bytes + widest_bytes(&rows)).max(1))
            .clamp(1, BATCH_ROWS);
        Ok(Self { join, built, rows, points, places, next_row: 0, is_matched, most_pairs })
    }

    fn next_pairs(&mut self) -> Result<RecordBatch> {
        let (mut own, mut others) =
            (Vec::with_capacity(self.most_pairs), Vec::with_capacity(self.most_pairs));
        while own.len() < self.most_pairs && self.next_row < self.places.len() {
            match self
                .built
                .index
                .next_row(&mut self.places[self.next_row], self.points.value(self.next_row))
            {
                Some(other) => {
                    own.push(self.next_row as u32);
                    others.push(other);
                }
                None => self.next_row += 1,
            }
        }
        let (mut own, mut others) = (UInt32Array::from(own), UInt32Array::from(others));
        if let Some(filter) = self.join.filter.as_ref().filter(|_| !own.is_empty()) {
            let columns = filter
                .column_indices()
                .iter()
                .map(|it| (usize::from(it.side != JoinSide::Left), it.index));
            let pairs = self.batch(filter.schema(), columns, &own, Some(&others))?;
            let passes = filter
                .expression()
                .evaluate(&pairs)
                .and_then(|it| it.into_array(own.len()))
                .map_err(error)?;
            for rows in [&mut own, &mut others] {
                *rows = arrow::compute::filter(rows, passes.as_boolean())
                    .map_err(Error::internal)?
                    .as_primitive()
                    .clone();
            }
        }
        own.values().iter().for_each(|&row| self.is_matched[row as usize] = true);
        self.batch(&self.join.schema, self.join.columns.iter().copied(), &own, Some(&others))
    }

    /// Without `others`, the periods' side is NULL.
    fn batch(
        &self,
        schema: &SchemaRef,
        columns: impl Iterator<Item = (usize, usize)>,
        own: &UInt32Array,
        others: Option<&UInt32Array>,
    ) -> Result<RecordBatch> {
        let column = |(side, at)| match others {
            _ if side == self.join.period.side => take(self.rows.column(at), own, None),
            Some(others) => take(self.built.rows.column(at), others, None),
            None => Ok(new_null_array(self.built.rows.column(at).data_type(), own.len())),
        };
        let (columns, options) = (
            columns.map(column).collect::<Result<_, _>>(),
            RecordBatchOptions::new().with_row_count(Some(own.len())),
        );
        columns
            .and_then(|it| RecordBatch::try_new_with_options(schema.clone(), it, &options))
            .map_err(Error::internal)
    }
}

impl Iterator for Probe {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.next_row < self.places.len() {
            return Some(self.next_pairs());
        }
        let unmatched =
            (0..).zip(std::mem::take(&mut self.is_matched)).filter(|it| !it.1).map(|it| it.0);
        let unmatched =
            Some(UInt32Array::from(Vec::from_iter(unmatched))).filter(|it| !it.is_empty())?;
        Some(self.batch(&self.join.schema, self.join.columns.iter().copied(), &unmatched, None))
    }
}
