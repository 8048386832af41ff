//! Incremental operators, and the runtime that takes them through an epoch.
//!
//! A planner describes each cohort of views as a [`Graph`]. A [`Plan`] turns those into tasks in
//! stages, and a [`Step`] is one epoch's use of it. [`Reader`]s turn the epoch's writes into
//! parcels, and each partition's [`Owner`] runs the stages and gives its changes to state. A
//! [`Read`] gets a view's rows back from there.
//!
//! Everything here is synchronous, and knows nothing of the network or the log. Results are a pure
//! function of the writes: how they are split among readers, and the order of parcels, do not
//! matter. Only how soon a costly view has them depends on what its work takes (`backlog`).

mod aggregate;
mod arrangement;
mod backlog;
mod clocks;
mod column_test;
pub mod correct;
mod deferral;
mod demand;
mod diff;
mod errors;
mod forward;
mod graph;
mod import;
mod intake;
mod lane;
mod lower;
mod map;
mod multiset;
mod operator;
pub mod operators;
mod owner;
mod pairs;
mod plan;
mod read;
mod reader;
mod report;
mod retention;
mod row;
mod schedule;
mod shortlist;
mod table;
mod task;
mod top;
pub mod transplant;
mod turn;

pub use arrangement::{Arrangement, Edits};
pub use deferral::{DeferralPolicy, Resident};
pub use diff::{Diff, Side};
pub(crate) use errors::Errors;
pub use graph::*;
pub use multiset::{Entries, Multiset, RowLayout, add_weights};
pub use operator::{Context, Need, Operator, Shape};
pub use owner::{Outcome, Owner, Threads};
pub use pairs::Sides;
pub use plan::{Duties, Plan, Step, legacy_of, rows_of_table};
pub use read::Read;
pub use reader::Reader;
pub use retention::Lifetime;
pub use row::batch::{Batch, take_rows};
pub use row::codec;
pub use row::codec::ByteRows;
pub use row::expiry::Expiry;
pub use row::limits::{Limits, Witness};
pub use row::scalar::{Evaluated, Scalar, col, columns_of, position_of, schema_of};
pub use table::{
    encode_rows as encode_keyed_rows, join as join_keyed_row, keys_changed_at,
    respell as respell_keyed_row, split as split_keyed_row,
};
