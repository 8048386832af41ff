//! What outlives a cluster or a release: backups, and the stored format.

mod archive;
mod backups;
mod buckets;
mod format;
#[path = "../harness/mod.rs"]
mod harness;
mod large;
mod lives;
mod sampler;
mod types;
