//! What outlives a cluster or a release: backups, and the stored format.

mod backups;
#[path = "../harness/mod.rs"]
mod harness;
mod sampler;
