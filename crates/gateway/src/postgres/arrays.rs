//! The protocol's arrays as the lists of ANY and ALL.

use datafusion::common::ScalarValue;
use tidemark_base::Result;
use tidemark_catalog::ColumnType;
pub use tidemark_session::oids::{array_of, element_of};

use super::types::read_value;
use tidemark_session::connection::list;
use tidemark_sql::value::{Format, Zone, array, utf8};

/// One NULL stands for a NULL array, so an array of one NULL is given two. ANY and ALL cannot tell.
pub fn read_list(
    bytes: Option<&[u8]>,
    format: Format,
    (oid, of): (u32, ColumnType),
    zone: Zone,
) -> Result<ScalarValue> {
    let mut elements = match (bytes, format) {
        (None, _) => vec![None],
        (Some(bytes), Format::Text) => array::split_text(utf8(bytes)?)?,
        (Some(bytes), Format::Binary) => array::split_binary(bytes, None)?,
    };
    if bytes.is_some() && elements == [None] {
        elements.push(None);
    }
    array::check_length(elements.len())?;
    let oid = element_of(oid)?;
    let read = |of| {
        let values = elements.iter().map(|it| read_value(it.as_deref(), format, (oid, of), zone));
        list(values.collect::<Result<_>>()?, of)
    };
    match of {
        // Numerics that 38 digits of one scale cannot all hold keep their own scales.
        ColumnType::Numeric { .. } => read(of).or_else(|_| read(ColumnType::AnyNumeric)),
        _ => read(of),
    }
}
