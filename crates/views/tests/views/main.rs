//! Views against their queries run from scratch, epoch by epoch.
//!
//! `TIDEMARK_SEEDS=100..200` runs those seeds instead of the usual few.
//! `TIDEMARK_VIEW=name,...` runs only those views of `shapes.sql`.
//! `TIDEMARK_POSTGRES=postgresql://...` has that server run the queries, instead of DataFusion.

mod bulk;
mod cases;
mod corrections;
mod engine;
mod halvard;
mod postgres;
mod random;
mod schema;
mod shapes;
mod tpch;
mod world;

fn seeds(usual: u64) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("TIDEMARK_SEEDS") else { return 0..usual };
    let (start, end) = range.split_once("..").expect("a range such as 100..200");
    start.parse().unwrap()..end.parse().unwrap()
}
