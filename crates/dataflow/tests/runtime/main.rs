//! Graphs run through readers and owners, and compared with recomputation.

mod cluster;
mod generated;
mod layers;
mod model;
mod scripted;
