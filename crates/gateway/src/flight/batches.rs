//! A client's Flight messages, as record batches.
//!
//! The library's decoder would verify each header twice, copy each body, and parse the schema of
//! every call anew. For a write of a thousand rows that is more work than encoding them.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch, make_array};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::convert::fb_to_schema;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::{MessageHeader, root_as_message};
use arrow_flight::FlightData;
use arrow_flight::sql::server::PeekableFlightDataStream;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use tidemark_base::{Code, Result};
use tokio::time::timeout;

use super::socket::Queue;

/// A longer schema is not remembered.
const MAX_REMEMBERED_BYTES: usize = 16 << 10;
/// Only a batch of NULLs or of runs can have more in one message.
const MAX_BATCH_ROWS: usize = 1 << 28;
const PIECE_BYTES: usize = 8 << 20;
const WIDEST_FIXED_BYTES: usize = 16;
/// A client that sends nothing for this long, and has made another call, has given its batches up.
/// ADBC does so when their source fails, and neither closes nor cancels the call.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

thread_local! {
    /// The last schema that this thread read: its message, and a batch without rows.
    static LAST_SCHEMA: RefCell<Option<(Vec<u8>, RecordBatch)>> = const { RefCell::new(None) };
}

/// A client's batches. Its schema comes first, as a batch without rows.
pub type Incoming = BoxStream<'static, Result<RecordBatch>>;

pub fn decode(messages: PeekableFlightDataStream, queue: Queue) -> Incoming {
    let mut decoder = Decoder::default();
    let invalid =
        |error: String| Code::INVALID_BINARY.error(format!("cannot read the batches: {error}"));
    let batches = messages.filter_map(move |message| {
        let message = message.map_err(|status| status.to_string());
        let batch = message.and_then(|data| decoder.read(data).map_err(|error| error.to_string()));
        future::ready(batch.map_err(invalid).transpose())
    });
    unless_abandoned(batches, queue).map(|batch| pieces(batch?)).try_flatten().boxed()
}

/// Some of Arrow's types hold a value once for any number of rows. Such a batch is given in pieces,
/// each of which is small even when its rows are written out.
fn pieces(batch: RecordBatch) -> Result<impl Stream<Item = Result<RecordBatch>>> {
    let rows = batch.num_rows();
    if rows > MAX_BATCH_ROWS {
        let message = format!("a batch has {rows} rows, and at most {MAX_BATCH_ROWS} are allowed");
        return Err(Code::LIMIT_EXCEEDED.error(message));
    }
    let row_bytes: usize = batch.columns().iter().map(repeated_bytes).sum();
    let each = (PIECE_BYTES / row_bytes.max(1)).max(1);
    let piece = move |start| match each < rows {
        true => Ok(batch.slice(start, each.min(rows - start))),
        false => Ok(batch.clone()),
    };
    Ok(stream::iter((0..rows.max(1)).step_by(each)).map(piece))
}

/// The most that one row of a column can take beyond what was sent for it.
fn repeated_bytes(column: &ArrayRef) -> usize {
    match column.data_type() {
        DataType::Null
        | DataType::Dictionary(..)
        | DataType::RunEndEncoded(..)
        | DataType::Utf8View => WIDEST_FIXED_BYTES + longest_bytes(column),
        _ => 0,
    }
}

fn longest_bytes(column: &ArrayRef) -> usize {
    let longest = match column.data_type() {
        DataType::Utf8 => column.as_string::<i32>().offsets().lengths().max(),
        DataType::LargeUtf8 => column.as_string::<i64>().offsets().lengths().max(),
        DataType::Utf8View => column.as_string_view().lengths().max().map(|it| it as usize),
        _ => {
            let parts = column.to_data().child_data().to_vec();
            parts.into_iter().map(|part| longest_bytes(&make_array(part))).max()
        }
    };
    longest.unwrap_or(0)
}

fn unless_abandoned(
    batches: impl Stream<Item = Result<RecordBatch>> + Unpin,
    queue: Queue,
) -> impl Stream<Item = Result<RecordBatch>> {
    stream::unfold((batches, queue), |(mut batches, queue)| async move {
        let next = loop {
            match timeout(ABANDONED_AFTER, batches.next()).await {
                Ok(next) => break next?,
                Err(_) if queue.is_empty() => {}
                Err(_) => {
                    let message = "the call's batches have stopped coming, and another call waits";
                    break Err(Code::CANCELED.error(message));
                }
            }
        };
        Some((next, (batches, queue)))
    })
}

#[derive(Default)]
struct Decoder {
    schema: Option<SchemaRef>,
    dictionaries: HashMap<i64, ArrayRef>,
}

impl Decoder {
    fn read(&mut self, data: FlightData) -> Result<Option<RecordBatch>, ArrowError> {
        let (header, body) = (&data.data_header[..], Buffer::from(data.data_body));
        if header.is_empty() {
            return Ok(None);
        }
        let known = LAST_SCHEMA.with_borrow(|last| {
            last.as_ref().filter(|(bytes, _)| bytes == header).map(|(_, empty)| empty.clone())
        });
        if let Some(empty) = known {
            return Ok(Some(self.begin(empty)));
        }
        let message = root_as_message(header).map_err(refusal)?;
        if let Some(schema) = message.header_as_schema() {
            let empty = RecordBatch::new_empty(fb_to_schema(schema).into());
            if header.len() <= MAX_REMEMBERED_BYTES {
                LAST_SCHEMA.set(Some((header.to_vec(), empty.clone())));
            }
            return Ok(Some(self.begin(empty)));
        }
        let dictionary = message.header_as_dictionary_batch();
        let Some(batch) = message.header_as_record_batch().or_else(|| dictionary?.data()) else {
            let is_blank = message.header_type() == MessageHeader::NONE;
            return if is_blank {
                Ok(None)
            } else {
                Err(refusal("a message is of an unknown kind"))
            };
        };
        // A compressed buffer states its own size, which would be allocated without a limit.
        if batch.compression().is_some() {
            return Err(refusal("compressed batches are not supported"));
        }
        let schema =
            self.schema.clone().ok_or_else(|| refusal("a batch comes before the schema"))?;
        let (dictionaries, version) = (&mut self.dictionaries, &message.version());
        match dictionary {
            Some(own) => read_dictionary(&body, own, &schema, dictionaries, version).map(|()| None),
            None => read_record_batch(&body, batch, schema, dictionaries, None, version).map(Some),
        }
    }

    fn begin(&mut self, empty: RecordBatch) -> RecordBatch {
        *self = Self { schema: Some(empty.schema()), dictionaries: HashMap::new() };
        empty
    }
}

fn refusal(why: impl ToString) -> ArrowError {
    ArrowError::IpcError(why.to_string())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{DictionaryArray, Int8Array, NullArray, RunArray, StringArray};
    use arrow::array::{Int32Array, StringViewBuilder};

    use super::*;

    fn batch(column: ArrayRef) -> RecordBatch {
        RecordBatch::try_from_iter([("note", column)]).unwrap()
    }

    #[tokio::test]
    async fn a_value_that_is_sent_once_for_many_rows_comes_in_small_pieces() {
        let (rows, long) = (5000, "x".repeat(8000));
        let values = StringArray::from(vec![long.as_str()]);
        let mut views = StringViewBuilder::new().with_deduplicate_strings();
        (0..rows).for_each(|_| views.append_value(&long));
        let columns: [ArrayRef; 3] = [
            Arc::new(RunArray::try_new(&Int32Array::from(vec![rows as i32]), &values).unwrap()),
            Arc::new(DictionaryArray::new(Int8Array::from(vec![0; rows]), Arc::new(values))),
            Arc::new(views.finish()),
        ];
        for column in columns {
            let pieces = pieces(batch(column)).unwrap().map_ok(|piece| piece.num_rows());
            let counts: Vec<_> = pieces.try_collect().await.unwrap();
            assert_eq!(counts.iter().sum::<usize>(), rows);
            assert!(counts.iter().all(|count| count * long.len() <= PIECE_BYTES));
        }
    }

    #[test]
    fn a_batch_of_billions_of_nulls_is_refused() {
        let refusal = pieces(batch(Arc::new(NullArray::new(1 << 36)))).err();
        assert_eq!(refusal.map(|it| it.code), Some(Code::LIMIT_EXCEEDED));
    }
}
