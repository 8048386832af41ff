//! From a client's bytes to a table's rows. Knows no network.
//!
//! | module | takes |
//! |---|---|
//! | `copy` | COPY's text, CSV and binary formats |
//! | `arrays` | Arrow's arrays, of any types |
//! | `records` | a broker's records of JSON, CSV or Avro |
//!
//! Each reads a value as `ColumnReader` does, and ends in [`rows`], so that all ways in agree.

pub mod arrays;
pub mod copy;
pub mod defaults;
pub mod json;
pub mod names;
pub mod records;
pub mod rows;
