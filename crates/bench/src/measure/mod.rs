//! Turns the record of a load into figures and a verdict.

mod backlog;
mod breakdown;
pub mod freshness;
mod plot;
mod recovery;
mod report;
mod resources;
mod review;
mod shares;
mod spread;
mod timeline;
mod window;

pub use report::{Measured, Report};
pub use resources::{Meter, own_cpu_s, stored_bytes_per_row};
pub use review::{Review, ReviewArgs};
pub use spread::Spread;
