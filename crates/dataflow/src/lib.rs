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
mod batch;
mod bucket;
mod byte_rows;
mod choice;
mod clocks;
pub mod codec;
mod column_test;
mod comparison;
mod conditions;
pub mod correct;
mod cpu;
mod deferral;
mod demand;
mod dictionary;
mod diff;
mod errors;
mod expiry;
mod forward;
mod frame;
mod graph;
mod grouper;
mod import;
mod intake;
mod lane;
mod limits;
mod lower;
mod mail;
mod map;
mod meter;
mod multiset;
mod operator;
pub mod operators;
mod order;
mod owner;
mod packed;
mod pairs;
mod plan;
mod read;
mod reader;
mod report;
mod retention;
mod scalar;
mod schedule;
mod shortlist;
mod skip;
mod table;
mod task;
mod top;
pub mod transplant;
mod turn;

pub use arrangement::{Arrangement, Edits};
pub use batch::{Batch, take_rows};
pub use codec::ByteRows;
pub use deferral::{DeferralPolicy, Resident};
pub use diff::{Diff, Side};
pub(crate) use errors::Errors;
pub use expiry::Expiry;
pub use graph::*;
pub use limits::{Limits, Witness};
pub use multiset::{Entries, Multiset, RowLayout, add_weights};
pub use operator::{Context, Need, Operator, Shape};
pub use owner::{Outcome, Owner, Threads};
pub use pairs::Sides;
pub use plan::{Duties, Plan, Step, legacy_of, rows_of_table};
pub use read::Read;
pub use reader::Reader;
pub use retention::Lifetime;
pub use scalar::{Evaluated, Scalar, col, columns_of, position_of, schema_of};
pub use table::{
    encode_rows as encode_keyed_rows, join as join_keyed_row, keys_changed_at,
    respell as respell_keyed_row, split as split_keyed_row,
};
