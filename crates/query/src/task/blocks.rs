//! Batches over the exchange. Each block is a whole Arrow IPC stream; the exchange checksums it.

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{Error, Result};
use tidemark_exchange::{Event, Flow, Input, Output};
use tidemark_sql::batch::size_bytes;

use crate::Rows;

pub(crate) const BATCH_ROWS: usize = 8192;
/// Wide rows make a batch at this size instead.
const BATCH_BYTES: usize = 512 << 10;
/// About what a block takes beside its values.
const HEADER_BYTES: usize = 2048;

/// Sends a batch in blocks of about `block_bytes`.
pub(crate) async fn send(
    output: &mut Output,
    batch: &RecordBatch,
    block_bytes: usize,
) -> Result<Flow> {
    let blocks = size_bytes(batch).div_ceil(block_bytes).max(1);
    let (rows, step) = (batch.num_rows(), batch.num_rows().div_ceil(blocks).max(1));
    for start in (0..rows).step_by(step) {
        let part = batch.slice(start, step.min(rows - start));
        let block = encode(&part)?;
        if output.send(block, part.num_rows() as u64).await? == Flow::Closed {
            return Ok(Flow::Closed);
        }
    }
    Ok(Flow::Open)
}

/// The batches of all senders. The stream ends only after the End of each.
pub(crate) fn receive(input: Input) -> Rows {
    let batches = stream::try_unfold(input, |mut input| async {
        loop {
            match input.next().await? {
                Some(Event::Block { payload, .. }) => return Ok(Some((decode(&payload)?, input))),
                Some(Event::End { .. }) => {}
                None => return Ok(None),
            }
        }
    });
    batches.into_stream().boxed()
}

pub(crate) fn encode(batch: &RecordBatch) -> Result<Bytes> {
    let write = || {
        let block = Vec::with_capacity(size_bytes(batch) + HEADER_BYTES);
        let mut writer = StreamWriter::try_new(block, batch.schema_ref())?;
        writer.write(batch)?;
        writer.into_inner()
    };
    Ok(write().map_err(Error::internal)?.into())
}

pub(crate) fn decode(block: &[u8]) -> Result<RecordBatch> {
    let batch = StreamReader::try_new(block, None).and_then(|mut reader| reader.next().transpose());
    batch.map_err(Error::internal)?.ok_or_else(|| Error::internal("a block without a batch"))
}

/// Some batches, of which there is at least one, end to end.
pub(crate) fn concat(batches: &[RecordBatch]) -> Result<RecordBatch> {
    concat_batches(batches[0].schema_ref(), batches).map_err(Error::internal)
}

/// Joins neighbours until they are of a size that operators handle well.
pub(crate) fn coalesce(
    mut pieces: impl Iterator<Item = Result<RecordBatch>>,
) -> impl Iterator<Item = Result<RecordBatch>> {
    std::iter::from_fn(move || {
        let (mut taken, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while rows < BATCH_ROWS && bytes < BATCH_BYTES {
            let piece = match pieces.next() {
                Some(Ok(piece)) => piece,
                Some(failure) => return Some(failure),
                None => break,
            };
            (rows, bytes) = (rows + piece.num_rows(), bytes + size_bytes(&piece));
            taken.push(piece);
        }
        (rows > 0).then(|| concat(&taken))
    })
}

/// Few blocks that hold all these rows.
pub(crate) fn encode_all(batches: &[RecordBatch]) -> Result<Vec<Bytes>> {
    coalesce(batches.iter().cloned().map(Ok)).map(|batch| encode(&batch?)).collect()
}
