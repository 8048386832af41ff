//! What outlives a cluster or a release: backups, and the stored format.

mod backups;
mod buckets;
#[path = "../harness/mod.rs"]
mod harness;
mod sampler;
