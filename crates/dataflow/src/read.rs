//! Reading a view or a keyed table from one version of state.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use itertools::Itertools;
use tidemark_base::{ArrangementId, Budget, Error, PartitionId, Result};
use tidemark_sql::batch::batch_of;
use tidemark_state::{KeyRange, StateRead, Visit};

use crate::aggregate::{Groups, Schema};
use crate::arrangement::{CHUNK_BYTES, Chunk, get_chunks, scan_chunks};
use crate::deferral::{Deferred, Source};
use crate::limits::unlimited;
use crate::map::Mapper;
use crate::pairs::{GetMany, Pairs};
use crate::skip::SkipScan;
use crate::table::Table;
use crate::task::{BATCH_ROWS, Flow};
use crate::top::Ranking;
use crate::{Arrangement, Batch, Entries, Errors, Expiry, Multiset, codec};

/// A read scans at most this many ranges. Conditions that would make more are not used.
const MAX_RANGES: usize = 4096;

/// Where a relation's rows are kept, and how they are made from what is there.
#[derive(Debug)]
pub(crate) struct Stored {
    pub state: ArrangementId,
    /// Where the keys of just the entries that give rows are listed.
    pub index: Option<ArrangementId>,
    /// Present if the entries are a join's left side. They are decoded once they are completed.
    pub pairs: Option<Pairs>,
    pub store: Store,
    /// The columns of the stored vertex that its keys begin with.
    pub keys: Vec<usize>,
    pub partition_keys: usize,
    pub mapper: Mapper,
    pub schema: SchemaRef,
}

#[derive(Debug)]
pub(crate) enum Store {
    Table(Table),
    Rows(Multiset),
    Top(Ranking),
    Groups(Arc<Schema>),
}

impl Store {
    pub fn decode(&self, Chunk { keys, values, .. }: Chunk) -> Result<Flow> {
        Ok(match self {
            Store::Table(table) => Flow::Rows(table.decode_stored(&keys, &values)?),
            Store::Rows(rows) => Flow::Rows(rows.decode(&Entries(keys.joined_with(&values)))?),
            Store::Top(ranking) => Flow::Rows(ranking.decode_stored(&keys, &values)?),
            Store::Groups(schema) => Flow::Groups(Box::new(Groups::decode(schema, keys, &values)?)),
        })
    }
}

impl Stored {
    pub fn decode(&self, chunk: Chunk, columns: &[usize], errors: &mut Errors) -> Result<Batch> {
        let flow = match &self.pairs {
            Some(pairs) => Flow::Rows(pairs.decode(chunk)?),
            None => self.store.decode(chunk)?,
        };
        flow.map(&self.mapper, columns, errors, None)
    }

    /// All that a read needs.
    pub fn arrangements(&self) -> Vec<ArrangementId> {
        [self.state]
            .into_iter()
            .chain(self.index)
            .chain(self.pairs.as_ref().map(Pairs::right_state))
            .collect()
    }

    /// All of a partition's rows, without those that fail.
    pub fn all_rows(&self, arrangement: &Arrangement) -> Result<Batch> {
        self.scan(arrangement, |visit| arrangement.scan(&[KeyRange::all()], visit))
    }

    /// The least error that a scan's entries raise.
    pub fn first_error(
        &self,
        scan: impl FnOnce(&mut Visit) -> Result<()>,
    ) -> Result<Option<Error>> {
        let (columns, mut errors) = (self.mapper.computed_columns(), Errors::new());
        scan_chunks(scan, |chunk| self.decode(chunk, &columns, &mut errors).map(|_| true))?;
        Ok(errors.into_keys().next())
    }

    /// The rows of a scan of its arrangement in an epoch, without those that fail.
    pub fn scan(
        &self,
        arrangement: &Arrangement,
        scan: impl FnOnce(&mut Visit) -> Result<()>,
    ) -> Result<Batch> {
        let (columns, mut batches) = (self.mapper.all_columns(), Vec::new());
        scan_chunks(scan, |mut chunk| {
            if let Some(pairs) = &self.pairs {
                let get: &GetMany = &|id, keys, found| arrangement.beside(id).get_many(keys, found);
                chunk = pairs.complete(&chunk, (get, false))?;
            }
            batches.push(self.decode(chunk, &columns, &mut Errors::new())?);
            Ok(true)
        })?;
        Ok(Batch::concat(&self.mapper.types(), batches))
    }

    /// Gives `take` the entries that a read decodes, for those that it has scanned.
    fn resolve(
        &self,
        state: &dyn StateRead,
        scanned: Chunk,
        take: &mut dyn FnMut(Chunk) -> Result<bool>,
    ) -> Result<bool> {
        let get: &GetMany = &|id, keys, found| state.get_many(id, keys, found);
        match (&self.pairs, self.index) {
            (Some(pairs), _) => take(pairs.complete(&scanned, (get, true))?),
            (_, Some(_)) => {
                get_chunks(&scanned.keys.slices(), |keys, found| get(self.state, keys, found), take)
            }
            _ => take(scanned),
        }
    }

    /// The view's column that is this one of its keys.
    fn key_column(&self, place: usize) -> Option<KeyColumn<'_>> {
        let field = self.schema.field(self.mapper.follow(&[*self.keys.get(place)?])?[0]);
        Some(KeyColumn { name: field.name(), data_type: field.data_type() })
    }

    /// For conditions that name a few values of the second key, and not of the first.
    fn skip_scan(&self, conditions: &[&Expr]) -> Option<SkipScan> {
        let Store::Rows(rows) = &self.store else { return None };
        let values = self.key_column(1)?.least_values(conditions)?;
        let prefix_bytes = 1 + rows.layout().types()[self.keys[0]].primitive_width()?;
        (values.len() <= SkipScan::MAX_VALUES).then_some(SkipScan { prefix_bytes, values })
    }
}

/// A prepared read of one relation.
#[derive(Debug)]
pub struct Read {
    stored: Arc<Stored>,
    /// Followed by the time column, if rows expire.
    projection: Vec<usize>,
    expiry: Option<Expiry>,
    schema: SchemaRef,
    /// Ascending and disjoint.
    ranges: Vec<KeyRange>,
    skip: Option<SkipScan>,
    partitions: Vec<PartitionId>,
    /// With the number of all partitions.
    deferred: Option<(Deferred, u32)>,
    memory: Budget,
}

impl Read {
    pub(crate) fn new(
        (stored, deferred): (&Arc<Stored>, Option<&Deferred>),
        projection: &[usize],
        filters: &[Expr],
        partitions: u32,
        expiry: Option<Expiry>,
    ) -> Result<Self> {
        let conditions: Vec<&Expr> = filters.iter().flat_map(split_conjunction).collect();
        let mut prefixes = vec![Vec::new()];
        let mut owners = (0..partitions).map(PartitionId).collect();
        let mut bounds = Bounds::default();
        for known in 0..=stored.keys.len() {
            if known == stored.partition_keys {
                owners = prefixes
                    .iter()
                    .map(|key| codec::partition_of(key, partitions))
                    .sorted()
                    .dedup()
                    .collect();
            }
            let Some(key) = stored.key_column(known) else { break };
            let values = key.least_values(&conditions);
            let Some(values) = values.filter(|values| values.len() * prefixes.len() <= MAX_RANGES)
            else {
                conditions.iter().for_each(|condition| key.tighten(&mut bounds, condition));
                break;
            };
            prefixes = prefixes
                .iter()
                .cartesian_product(values)
                .map(|(prefix, value)| [&prefix[..], &value].concat())
                .collect();
        }
        let ranges = prefixes.iter().map(|prefix| bounds.range(prefix));
        Ok(Self {
            stored: Arc::clone(stored),
            projection: projection.iter().copied().chain(expiry.map(|it| it.column)).collect(),
            expiry: expiry.map(|expiry| Expiry { column: projection.len(), ..expiry }),
            schema: Arc::new(stored.schema.project(projection).map_err(Error::internal)?),
            ranges: ranges.filter(|range| range.reaches(&range.start)).collect(),
            skip: stored.skip_scan(&conditions).filter(|_| prefixes.iter().all(Vec::is_empty)),
            partitions: owners,
            memory: unlimited(),
            deferred: deferred.map(|it| (it.clone(), partitions)),
        })
    }

    /// Has the deferred rows that it combines reserve from a budget.
    #[must_use]
    pub fn within(self, memory: Budget) -> Self {
        Self { memory, ..self }
    }

    /// The partitions that may hold wanted rows.
    pub fn partitions(&self) -> Vec<PartitionId> {
        self.partitions.clone()
    }

    /// Where the rows are stored, if this read has to combine all that waits in one of these queues.
    pub fn whole_deferred(&self, queues: &BTreeSet<ArrangementId>) -> Option<ArrangementId> {
        let is_whole = self.deferred.as_ref().is_some_and(|it| it.0.is_whole(&self.ranges, queues));
        is_whole.then_some(self.stored.state)
    }

    /// Gives one partition's rows to `emit`, until it returns false.
    pub fn rows(
        &self,
        state: &dyn StateRead,
        emit: &mut dyn FnMut(RecordBatch) -> bool,
    ) -> Result<()> {
        let mut take = |chunk: Chunk| {
            let entries = chunk.keys.iter().zip(chunk.values.iter());
            let widest_bytes = entries.map(|(key, value)| key.len() + value.len()).max();
            let mut errors = Errors::new();
            let mut rows = self.stored.decode(chunk, &self.projection, &mut errors)?;
            if let Some((error, _)) = errors.pop_first() {
                return Err(error);
            }
            if let Some(expiry) = self.expiry {
                rows = expiry.unexpired(&rows)?;
                rows.columns.pop();
            }
            if rows.weights.iter().all(|&weight| weight == 1) {
                return Ok(rows.is_empty() || emit(self.record_batch(rows)?));
            }
            let copies = rows
                .weights
                .iter()
                .zip(0..)
                .flat_map(|(&weight, row)| (0..weight).map(move |_| row));
            let batch_rows = CHUNK_BYTES / widest_bytes.unwrap_or(0).max(1);
            for copies in &copies.chunks(batch_rows.clamp(1, BATCH_ROWS)) {
                if !emit(self.record_batch(rows.take(&copies.collect::<Vec<u32>>()))?) {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        scan_chunks(|visit| self.scan(state, visit), |it| self.stored.resolve(state, it, &mut take))
    }

    fn scan(&self, state: &dyn StateRead, visit: &mut Visit) -> Result<()> {
        let scanned = self.stored.index.unwrap_or(self.stored.state);
        match (&self.skip, &self.ranges[..]) {
            (_, ranges)
                if let (None, Some((deferred, all))) = (self.stored.index, &self.deferred) =>
            {
                deferred.scan(
                    Source { state, partitions: *all, memory: &self.memory },
                    ranges,
                    visit,
                )
            }
            (Some(skip), [range]) => {
                skip.run(|ranges, visit| state.scan(scanned, ranges, visit), range, visit)
            }
            (_, ranges) => state.scan(scanned, ranges, visit),
        }
    }

    fn record_batch(&self, rows: Batch) -> Result<RecordBatch> {
        let count = rows.len();
        batch_of(&self.schema, rows.columns, count)
    }
}

/// The least and greatest encoded values, both included, that a key's column may have.
#[derive(Default)]
struct Bounds {
    least: Option<Vec<u8>>,
    greatest: Option<Vec<u8>>,
}

impl Bounds {
    fn range(&self, prefix: &[u8]) -> KeyRange {
        let extended =
            |bound: &Option<Vec<u8>>| [prefix, bound.as_deref().unwrap_or_default()].concat();
        KeyRange {
            start: extended(&self.least),
            end: KeyRange::prefix(&extended(&self.greatest)).end,
        }
    }
}

/// Recognizes conditions on one column.
struct KeyColumn<'a> {
    name: &'a str,
    data_type: &'a DataType,
}

impl KeyColumn<'_> {
    /// Whether `expr` is the column, perhaps as a wider integer.
    fn is(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Column(column) => column.name == self.name,
            Expr::Cast(cast) => {
                self.data_type.is_integer()
                    && *cast.field.data_type() == DataType::Int64
                    && self.is(&cast.expr)
            }
            // A key is a numeric's canonical form.
            Expr::ScalarFunction(call) if *self.data_type == DataType::Binary => {
                call.name() == "canonical" && self.is(&call.args[0])
            }
            _ => false,
        }
    }

    /// A constant as a key, if the column's type holds it exactly.
    fn encode(&self, expr: &Expr) -> Option<Vec<u8>> {
        let value: &ScalarValue = expr.as_literal()?;
        let (from, to) = (&value.data_type(), self.data_type);
        let is_text = |data_type| codec::Class::of(data_type) == Some(codec::Class::Text);
        let is_exact =
            from == to || from.is_integer() && to.is_integer() || is_text(from) && is_text(to);
        let value: ArrayRef = is_exact.then(|| value.cast_to(to).ok()?.to_array().ok())??;
        Some(codec::encode_keys(&[value], 1).get(0).to_vec())
    }

    fn comparison(&self, condition: &Expr) -> Option<(Operator, Vec<u8>)> {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
        match (self.is(left), self.is(right)) {
            (true, _) => Some((*op, self.encode(right)?)),
            (_, true) => Some((op.swap()?, self.encode(left)?)),
            _ => None,
        }
    }

    /// The fewest values to which one of the conditions limits it, ascending.
    fn least_values(&self, conditions: &[&Expr]) -> Option<Vec<Vec<u8>>> {
        let values = conditions.iter().filter_map(|it| self.values(it)).min_by_key(Vec::len)?;
        Some(values.into_iter().sorted().dedup().collect())
    }

    /// The only values that can pass a condition.
    fn values(&self, condition: &Expr) -> Option<Vec<Vec<u8>>> {
        let values = |option: &Expr| match option {
            Expr::InList(list) if !list.negated && self.is(&list.expr) => {
                list.list.iter().map(|value| self.encode(value)).collect()
            }
            _ => self
                .comparison(option)
                .filter(|(op, _)| *op == Operator::Eq)
                .map(|(_, value)| vec![value]),
        };
        Some(
            split_binary(condition, Operator::Or)
                .into_iter()
                .map(values)
                .collect::<Option<Vec<_>>>()?
                .concat(),
        )
    }

    fn tighten(&self, bounds: &mut Bounds, condition: &Expr) {
        match self.comparison(condition) {
            Some((Operator::Gt | Operator::GtEq, value)) => {
                bounds.least = bounds.least.take().max(Some(value))
            }
            Some((Operator::Lt | Operator::LtEq, value)) => {
                bounds.greatest = bounds.greatest.take().into_iter().chain([value]).min()
            }
            _ => {}
        }
    }
}
