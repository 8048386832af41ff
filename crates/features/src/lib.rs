//! Fixes the features of the libraries under DataFusion. It has no code.
//!
//! Cargo chooses features by the packages that a command names, so `cargo build` and each
//! `cargo test -p` would otherwise compile a DataFusion of their own. `sql` depends on this crate,
//! and `scripts/check-features` says what its manifest lacks.
