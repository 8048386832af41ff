//! What outlives a cluster or a release: backups, and the stored format.

mod backups;
mod buckets;
mod format;
#[path = "../harness/mod.rs"]
mod harness;
mod lives;
mod sampler;
mod types;
