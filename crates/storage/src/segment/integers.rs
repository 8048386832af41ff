//! Reading a column that [`pages`](super::pages) wrote, a zone at a time.
//!
//! The library frames the pages and undoes their compression. Its decoders take several times as long
//! as [ours](super::decodings), and look every index up in a dictionary that we need not even read.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBufferBuilder, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{
    DataType, Date32Type, Float64Type, Int16Type, Int32Type, Int64Type, TimestampMicrosecondType,
};
use multiversion::multiversion;
use parquet::basic::{Encoding, Type};
use parquet::column::page::{Page, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

use super::ZONE_ROWS;
use super::checked::{Pages, Window};
use super::decodings::{take_deltas, take_indexes, take_levels, take_split};
use super::encodings::Integer;
use crate::rows::fixed::Fixed;

pub struct Integers {
    pages: SerializedPageReader<Window>,
    /// The zone of the next page.
    zone: usize,
    /// The first entry of the dictionary.
    least: i64,
    is_long: bool,
    has_levels: bool,
    data_type: DataType,
    fixed: Option<Fixed>,
}

fn malformed() -> ParquetError {
    ParquetError::General("a page of integers is malformed".into())
}

impl Integers {
    /// `least` is the column's least stored value, if that is known. `zones` ascend.
    pub fn new(
        (pages, file): (&Pages, &ParquetMetaData),
        place: usize,
        zones: &[usize],
        (data_type, fixed, least): (DataType, Option<Fixed>, Option<i64>),
    ) -> Result<Self> {
        let (group, offsets) = (file.row_group(0), file.offset_index().ok_or_else(malformed)?);
        let (chunk, locations) = (group.column(place), offsets[0][place].page_locations());
        let range = |&zone: &usize| {
            let page = locations.get(zone).ok_or_else(malformed)?;
            Ok(page.offset as u64..page.offset as u64 + page.compressed_page_size as u64)
        };
        let window = Window::new(pages.clone(), zones.iter().map(range).collect::<Result<_>>()?);
        let rows = group.num_rows() as usize;
        let mut pages =
            SerializedPageReader::new(Arc::new(window), chunk, rows, Some(locations.clone()))?;
        let is_long = chunk.column_type() == Type::INT64;
        let least = match (chunk.dictionary_page_offset(), least) {
            (None, _) => 0,
            (Some(_), Some(least)) => pages.skip_next_page().map(|()| least)?,
            (Some(_), None) => {
                first_entry(pages.get_next_page()?, is_long).ok_or_else(malformed)?
            }
        };
        let has_levels = chunk.column_descr().max_def_level() > 0;
        Ok(Self { pages, zone: 0, least, is_long, has_levels, data_type, fixed })
    }

    /// The rows of the next few of its zones, in the table's own type.
    pub fn read(&mut self, zones: &[usize]) -> Result<ArrayRef> {
        if self.is_long {
            let (values, nulls) = self.decode::<i64>(zones)?;
            return Ok(match (self.fixed, &self.data_type) {
                (Some(fixed), _) => doubles(&values, fixed, nulls),
                (_, DataType::Int64) => {
                    Arc::new(PrimitiveArray::<Int64Type>::new(values.into(), nulls))
                }
                (_, time) => Arc::new(
                    PrimitiveArray::<TimestampMicrosecondType>::new(values.into(), nulls)
                        .with_data_type(time.clone()),
                ),
            });
        }
        let (values, nulls) = self.decode::<i32>(zones)?;
        Ok(match (self.fixed, &self.data_type) {
            (Some(fixed), _) => doubles(&values, fixed, nulls),
            (_, DataType::Int16) => {
                let narrow = values.iter().map(|&value| value as i16);
                Arc::new(PrimitiveArray::<Int16Type>::new(Vec::from_iter(narrow).into(), nulls))
            }
            (_, DataType::Date32) => {
                Arc::new(PrimitiveArray::<Date32Type>::new(values.into(), nulls))
            }
            _ => Arc::new(PrimitiveArray::<Int32Type>::new(values.into(), nulls)),
        })
    }

    fn decode<P: Integer>(&mut self, zones: &[usize]) -> Result<(Vec<P>, Option<NullBuffer>)> {
        let mut values = Vec::with_capacity(zones.len() * ZONE_ROWS + crate::bits::GROUP);
        let mut validity = BooleanBufferBuilder::new(0);
        for &zone in zones {
            (self.zone..zone).try_for_each(|_| self.pages.skip_next_page())?;
            self.zone = zone + 1;
            let page = self.pages.get_next_page()?;
            self.append(page, &mut values, &mut validity).ok_or_else(malformed)?;
        }
        if values.len() >= validity.len() {
            return Ok((values, None));
        }
        let (validity, mut spread) = (validity.finish(), Vec::new());
        spread.resize(validity.len(), P::ZERO);
        validity.set_indices().zip(values).for_each(|(row, value)| spread[row] = value);
        Ok((spread, Some(NullBuffer::new(validity))))
    }

    /// Appends a page's values that are not NULL.
    fn append<P: Integer>(
        &self,
        page: Option<Page>,
        values: &mut Vec<P>,
        validity: &mut BooleanBufferBuilder,
    ) -> Option<()> {
        let Page::DataPage { buf, num_values, encoding, .. } = page? else { return None };
        let (mut body, rows) = (&buf[..], num_values as usize);
        let count = if self.has_levels { take_levels(&mut body, rows, validity)? } else { rows };
        match encoding {
            Encoding::DELTA_BINARY_PACKED => take_deltas(body, count, values),
            Encoding::RLE_DICTIONARY => take_indexes(body, count, P::wrapping(self.least), values),
            Encoding::BYTE_STREAM_SPLIT => take_split(body, count, values),
            _ => None,
        }
    }
}

fn first_entry(dictionary: Option<Page>, is_long: bool) -> Option<i64> {
    let Page::DictionaryPage { buf, .. } = dictionary? else { return None };
    Some(match is_long {
        true => i64::from_le_bytes(*buf.first_chunk()?),
        false => i32::from_le_bytes(*buf.first_chunk()?).into(),
    })
}

fn doubles<P: Integer>(decimals: &[P], fixed: Fixed, nulls: Option<NullBuffer>) -> ArrayRef {
    Arc::new(PrimitiveArray::<Float64Type>::new(to_floats(decimals, fixed).into(), nulls))
}

#[multiversion(targets("x86_64+avx2+bmi2"))]
fn to_floats<P: Integer>(decimals: &[P], fixed: Fixed) -> Vec<f64> {
    let (to_float, mut floats) = (fixed.to_float(), vec![0.0; decimals.len()]);
    for (float, &decimal) in floats.iter_mut().zip(decimals) {
        *float = to_float(decimal.into());
    }
    floats
}
