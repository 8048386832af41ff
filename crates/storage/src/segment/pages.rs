//! A column of integers as Parquet pages, one for each zone.
//!
//! The library's encoders take one value at a time, and were more than half of a flush. Ours take
//! whole groups. The library still frames the pages, and reads them.
//!
//! A column is stored as deltas, or as indexes into a dictionary that lists every integer from its
//! least to its greatest. Such a dictionary needs no hashing, and is Parquet's only way to plain
//! bit packing and to run lengths. Whichever is smaller for a zone in the middle is used for all.
//!
//! Packing gives every value the bits of the widest. Where that wastes much, the pages are
//! compressed too, or hold the values' bytes apart so that the upper ones compress well.

use std::ops::Range;

use arrow::array::{Array, BooleanBufferBuilder, PrimitiveArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowPrimitiveType;
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::{CompressedPage, Page, PageWriteSpec, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, OffsetIndexBuilder};
use parquet::file::writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;
use tidemark_base::Error;
use tidemark_base::direct::Aligned;

use super::ZONE_ROWS;
use super::encodings::{Integer, put_deltas, put_indexes, put_levels, put_split};
use super::layout::MAX_DICTIONARY_BYTES;
use super::source::Slices;
use super::squeeze::{Body, Squeezer};
use crate::bits;
use crate::filter::{Bounds, OnIntegers, with_integers};

/// Every read has to undo compression, so it must save one byte in this many.
const MIN_SAVING: usize = 12;
/// In a smaller segment, trying it would take as long as writing the column.
const MIN_SQUEEZED_ZONES: usize = 8;

pub type RowGroup<'a> = SerializedRowGroupWriter<'a, Aligned>;

/// Puts one column after another into its stored order, in the same memory, and writes it.
pub struct Placer<'a> {
    places: &'a [u32],
    /// The column in Parquet's own type, which is one of these.
    short: Vec<i32>,
    long: Vec<i64>,
    is_long: bool,
    /// Present once a row is NULL.
    validity: Option<BooleanBufferBuilder>,
    placed_rows: usize,
}

impl<'a> Placer<'a> {
    pub fn new(places: &'a [u32]) -> Self {
        let (short, long, is_long, validity, placed_rows) = Default::default();
        Self { places, short, long, is_long, validity, placed_rows }
    }

    /// Returns the bounds of each zone, and whether any row is NULL.
    pub fn write(
        &mut self,
        column: &ColumnDescPtr,
        slices: Slices,
        group: &mut RowGroup,
    ) -> tidemark_base::Result<(Vec<Bounds>, bool)> {
        (self.is_long, self.placed_rows) = (column.physical_type() == Type::INT64, 0);
        for slice in slices {
            with_integers(&slice?, &mut *self)
                .ok_or_else(|| Error::internal("the column is not of integers"))?;
        }
        if self.placed_rows != self.places.len() {
            return Err(Error::internal("a column has too few rows"));
        }
        let validity = self.validity.take().map(|mut validity| validity.finish());
        let zones = match self.is_long {
            true => Placed::new(&mut self.long, validity.as_ref()).write(column, group),
            false => Placed::new(&mut self.short, validity.as_ref()).write(column, group),
        };
        Ok((zones.map_err(Error::internal)?, validity.is_some()))
    }
}

impl OnIntegers for &mut Placer<'_> {
    type Output = ();

    /// Scatters and does not gather: a write's rows go to few places, which stay in the cache.
    fn run<T: ArrowPrimitiveType<Native: Into<i64>>>(self, array: &PrimitiveArray<T>) {
        fn scatter<P: Integer>(
            all: &mut Vec<P>,
            rows: usize,
            placed: impl Iterator<Item = (u32, P)>,
        ) {
            all.resize(rows, P::ZERO);
            let all = &mut all[..];
            placed.for_each(|(place, value)| all[place as usize] = value);
        }
        let (rows, places) = (self.places.len(), &self.places[self.placed_rows..][..array.len()]);
        self.placed_rows += places.len();
        let placed =
            places.iter().zip(array.values()).map(|(&place, &value)| (place, value.into()));
        match self.is_long {
            true => scatter(&mut self.long, rows, placed),
            false => scatter(&mut self.short, rows, placed.map(|(at, value)| (at, value as i32))),
        }
        if let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) {
            let validity = self.validity.get_or_insert_with(|| {
                let mut validity = BooleanBufferBuilder::new(rows);
                validity.append_n(rows, true);
                validity
            });
            let nulls = !nulls.inner();
            nulls.set_indices().for_each(|row| validity.set_bit(places[row] as usize, false));
        }
    }
}

/// A column in its stored order, and in Parquet's own type.
struct Placed<'a, P> {
    /// Each zone's values that are not NULL are at its start.
    values: &'a [P],
    zones: Vec<Zone<P>>,
}

struct Zone<P> {
    rows: usize,
    validity: Option<BooleanBuffer>,
    present: Range<usize>,
    bounds: Option<(P, P)>,
}

/// How a page holds its values.
#[derive(Clone, Copy)]
enum Form<P> {
    Deltas,
    /// Into a dictionary with this least and this greatest entry.
    Indexes(P, P),
    Split,
}

impl<'a, P: Integer> Placed<'a, P> {
    fn new(values: &'a mut [P], validity: Option<&BooleanBuffer>) -> Self {
        let zone = |(start, zone): (usize, &mut [P])| {
            let validity = validity.map(|all| all.slice(start, zone.len()));
            let count = validity.as_ref().map_or(zone.len(), |validity| compact(zone, validity));
            let (present, bounds) = (start..start + count, bits::bounds(&zone[..count]));
            Zone { rows: zone.len(), validity, present, bounds }
        };
        let zones = (0..).step_by(ZONE_ROWS).zip(values.chunks_mut(ZONE_ROWS)).map(zone).collect();
        Self { values, zones }
    }

    fn sample(&self) -> &Zone<P> {
        &self.zones[(self.zones.len() - 1) / 2]
    }

    /// The least and the greatest entry of a dictionary, if one is better than deltas.
    fn dictionary(&self) -> Option<(P, P)> {
        let bounds = self.zones.iter().filter_map(|zone| zone.bounds);
        let (least, greatest) = bounds.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
        let distance = greatest.into().abs_diff(least.into());
        (distance < (MAX_DICTIONARY_BYTES / size_of::<P>()) as u64).then_some(())?;
        let sample = &self.values[self.sample().present.clone()];
        let (mut deltas, mut indexes) = (Vec::new(), Vec::new());
        put_deltas(sample, &mut deltas);
        put_indexes(sample, least, greatest, &mut indexes);
        let saved_bytes = deltas.len().saturating_sub(indexes.len()) * self.zones.len();
        // Every read pays for the dictionary, so it must save well over its own size.
        (saved_bytes > 2 * (distance as usize + 1) * size_of::<P>()).then_some((least, greatest))
    }

    /// The best form, and a squeezer if its pages are to be compressed.
    fn choose(&self, column: &ColumnDescPtr) -> Result<(Form<P>, Option<Squeezer>)> {
        let packed = self.dictionary().map_or(Form::Deltas, |it| Form::Indexes(it.0, it.1));
        if self.zones.len() < MIN_SQUEEZED_ZONES {
            return Ok((packed, None));
        }
        let (body, mut squeezer) = (self.body(self.sample(), packed, column), Squeezer::default());
        let squeezed_bytes = squeezer.squeeze(&body)?.len();
        let split_bytes = squeezer.squeeze(&self.body(self.sample(), Form::Split, column))?.len();
        let pays = |bytes: usize, over: usize| bytes < over - over / MIN_SAVING;
        Ok(if pays(split_bytes, squeezed_bytes.min(body.bytes.len())) {
            (Form::Split, Some(squeezer))
        } else {
            (packed, pays(squeezed_bytes, body.bytes.len()).then_some(squeezer))
        })
    }

    fn body(&self, zone: &Zone<P>, form: Form<P>, column: &ColumnDescPtr) -> Body {
        let Zone { rows, validity, present, bounds } = zone;
        let values = &self.values[present.clone()];
        let mut body = Body { bytes: Vec::with_capacity(5 * rows), ..Body::default() };
        if column.max_def_level() > 0 {
            put_levels(validity.as_ref().filter(|_| values.len() < *rows), *rows, &mut body.bytes);
        }
        match form {
            Form::Deltas => put_deltas(values, &mut body.bytes),
            Form::Indexes(least, _) => {
                put_indexes(values, least, bounds.map_or(least, |it| it.1), &mut body.bytes)
            }
            Form::Split => put_split(values, &mut body),
        }
        body
    }

    fn write(self, column: &ColumnDescPtr, group: &mut RowGroup) -> Result<Vec<Bounds>> {
        let ((form, squeezer), mut offsets) = (self.choose(column)?, OffsetIndexBuilder::new());
        let bytes = TrackedWrite::new(Vec::with_capacity(size_of_val(self.values) / 2));
        let mut chunk = Chunk { bytes, plain_bytes: 0, squeezer };
        let (encoding, dictionary) = match form {
            Form::Deltas => (Encoding::DELTA_BINARY_PACKED, None),
            Form::Split => (Encoding::BYTE_STREAM_SPLIT, None),
            Form::Indexes(least, greatest) => {
                (Encoding::RLE_DICTIONARY, Some(chunk.put_dictionary(least, greatest)?))
            }
        };
        let data_offset = chunk.bytes.bytes_written() as i64;
        for zone in &self.zones {
            let page = |buf| data_page(buf, zone.rows, encoding);
            let written = chunk.put(self.body(zone, form, column), page)?;
            offsets.append_offset_and_size(written.offset as i64, written.compressed_size as i32);
            offsets.append_row_count(zone.rows as i64);
        }
        let Chunk { bytes, plain_bytes, squeezer } = chunk;
        let chunk = Bytes::from(bytes.into_inner()?);
        let plain = dictionary.as_ref().map(|_| Encoding::PLAIN);
        let compression = squeezer.map(|_| Compression::ZSTD(<_>::default()));
        let metadata = ColumnChunkMetaData::builder(column.clone())
            .set_encodings(plain.into_iter().chain([Encoding::RLE, encoding]).collect())
            .set_compression(compression.unwrap_or(Compression::UNCOMPRESSED))
            .set_num_values(self.values.len() as i64)
            .set_total_compressed_size(chunk.len() as i64)
            .set_total_uncompressed_size(plain_bytes as i64)
            .set_dictionary_page_offset(dictionary.map(|page| page.offset as i64))
            .set_data_page_offset(data_offset)
            .build()?;
        let close = ColumnCloseResult {
            bytes_written: chunk.len() as u64,
            rows_written: self.values.len() as u64,
            metadata,
            bloom_filter: None,
            column_index: None,
            offset_index: Some(offsets.build()),
        };
        group.append_column(&chunk, close)?;
        let between = |(least, greatest): (P, P)| Bounds::integers(least.into(), greatest.into());
        Ok(self.zones.iter().map(|zone| zone.bounds.map_or(Bounds::Empty, between)).collect())
    }
}

/// Moves the valid values to the front, and counts them.
fn compact<P: Copy>(values: &mut [P], validity: &BooleanBuffer) -> usize {
    let mut count = 0;
    for row in validity.set_indices() {
        values[count] = values[row];
        count += 1;
    }
    count
}

/// One column's pages.
struct Chunk {
    bytes: TrackedWrite<Vec<u8>>,
    plain_bytes: usize,
    squeezer: Option<Squeezer>,
}

impl Chunk {
    fn put(&mut self, body: Body, page: impl FnOnce(Bytes) -> Page) -> Result<PageWriteSpec> {
        let body_bytes = body.bytes.len();
        let stored = match &mut self.squeezer {
            Some(squeezer) => squeezer.squeeze(&body)?,
            None => body.bytes,
        };
        let page = CompressedPage::new(page(stored.into()), body_bytes);
        let written = SerializedPageWriter::new(&mut self.bytes).write_page(page)?;
        self.plain_bytes += written.uncompressed_size;
        Ok(written)
    }

    fn put_dictionary<P: Integer>(&mut self, least: P, greatest: P) -> Result<PageWriteSpec> {
        let plain = |entry: i64| entry.to_le_bytes().into_iter().take(size_of::<P>());
        let bytes: Vec<u8> = (least.into()..=greatest.into()).flat_map(plain).collect();
        let (num_values, encoding) = ((bytes.len() / size_of::<P>()) as u32, Encoding::PLAIN);
        let page = |buf| Page::DictionaryPage { buf, num_values, encoding, is_sorted: false };
        self.put(Body { bytes, ..Body::default() }, page)
    }
}

fn data_page(buf: Bytes, rows: usize, encoding: Encoding) -> Page {
    Page::DataPage {
        buf,
        num_values: rows as u32,
        encoding,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    }
}
