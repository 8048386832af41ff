//! What a planner says of the operators that it wants, and of their rows.

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use datafusion::logical_expr::Expr;

/// A vertex of one graph. Its inputs have lower ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VertexId(pub usize);

/// What is known of a vertex's rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Rows {
    pub types: Vec<DataType>,
    /// They are a stream's, at the readers. Only a [correction](crate::runtime::correct) retracts one.
    pub append_only: bool,
}

/// GROUP BY. Its columns are the keys, then the calls.
///
/// A group exists while it has a row that passes some call's filter (any row, if there are no
/// calls). With no keys, the one group always exists. Aggregates with the same `input` share their
/// expressions and partial results, so filters and arguments belong here and not in a map below.
#[derive(Clone, Debug, PartialEq)]
pub struct Aggregate {
    pub input: VertexId,
    /// In stored order. Put a time bucket last: then coarser buckets derive from finer ones.
    pub keys: Vec<Expr>,
    /// How many leading keys choose the partition. Zero puts all groups in one.
    pub partition_keys: usize,
    pub calls: Vec<Call>,
}

/// One aggregate function. Equal parts of calls, such as a sum and an average's sum, are kept once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub function: Function,
    /// Absent only in `count(*)`.
    pub argument: Option<Expr>,
    pub filter: Vec<Expr>,
    /// The result's type.
    pub output: DataType,
}

/// `Sum` takes integers, decimals, floats and intervals, and `Avg` and the variances floats. `Min`
/// and `Max` take any type, so they also serve `bool_and` and `bool_or`. A `Sum` of floats or
/// decimals whose output is text neither rounds nor overflows, and another `Sum` takes that text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Function {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    VarPop,
    VarSamp,
    StddevPop,
    StddevSamp,
}

/// GROUP BY over an inner join, computed from an aggregate below the join. Its columns are the
/// keys, then the calls, and its groups exist as an [`Aggregate`]'s do.
///
/// While the dimension stays the same, only this epoch's partial results pass through. A changed
/// dimension row moves its join key's stored groups, found by a prefix scan of `facts`.
///
/// `keys` and the calls' filters see the keys of `facts`, then the columns of `dimension`. Keys may
/// be coarser than those of `facts`, so one aggregate by minute can serve hours and days too. That
/// is much the cheapest: each stored group of `facts` that changes is replicated every epoch.
#[derive(Clone, Debug, PartialEq)]
pub struct Rollup {
    /// An aggregate over append-only input, whose partition keys are the join key.
    pub facts: VertexId,
    /// An [`Vertex::Arrange`] whose keys, all partition keys, are the join key, of the same types.
    /// It may have any number of rows for a key. NULL joins nothing.
    pub dimension: VertexId,
    pub keys: Vec<Expr>,
    pub partition_keys: usize,
    pub calls: Vec<RollupCall>,
}

/// A call of the aggregate below, over the joined rows that also pass `filter`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RollupCall {
    /// A position among the calls of `facts`.
    pub call: usize,
    pub filter: Vec<Expr>,
}

/// The first `limit` rows for each key of an append-only input, with the input's columns. It keeps
/// only those rows, and readers send only theirs. Ties are broken by the other columns.
#[derive(Clone, Debug, PartialEq)]
pub struct Top {
    pub input: VertexId,
    pub keys: Vec<usize>,
    pub partition_keys: usize,
    pub order: Vec<(usize, SortOptions)>,
    /// From 1 to [`Top::MAX_LIMIT`].
    pub limit: usize,
}

impl Top {
    /// A key's rows are stored as one value, which is rewritten whenever it changes.
    pub const MAX_LIMIT: usize = 128;
}
