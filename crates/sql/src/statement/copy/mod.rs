//! The options of `COPY`.

mod options;
mod syntax;

pub use options::{Columns, Header, Layout, Options, is_utf8};
pub use syntax::read_options;
