//! Change events that cannot be applied. To go on past one would leave the table unlike its origin.

use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{OffsetBounds, Source, SourceStop};
use tidemark_ingest::records::{AvroSchemas, Reading, lacks_long_value, truncation};
use tidemark_ingest::rows::is_of_expired_key;

use crate::habits::RENAMED;
use crate::reader::bytes_of;
use crate::stopped::Failure;
use crate::topic::{Record, Topic};

/// The code of the stop at a `TRUNCATE`, so that the `ACCEPT` of no other error covers one.
const TRUNCATED: Code = Code(*b"55K03");

/// That of the stop at a flattened change of a key.
const MOVED: Code = Code(*b"55K06");

/// Whether Debezium says that a record's row has had another key, unless `ACCEPT` has let it pass.
pub fn is_moved(source: &Source, record: &Record) -> bool {
    record.headers.iter().any(|it| it.0 == "__debezium.oldkey")
        && !source.accepts(MOVED, record.partition as u32, record.offset as u64)
}

/// Whether a record that has failed stops its source. Otherwise it goes to the rejects.
pub fn stops(
    source: &Source,
    (reading, schemas): (&Reading, &AvroSchemas),
    record: &Record,
    cause: &Error,
) -> bool {
    let code = if *cause == truncation() { TRUNCATED } else { cause.code };
    if !reading.is_debezium {
        return *cause == lacks_long_value();
    }
    reading.is_event(schemas, &bytes_of(record))
        && !is_of_expired_key(cause)
        && !source.accepts(code, record.partition as u32, record.offset as u64)
}

pub async fn stop_at(
    event: &Record,
    cause: Error,
    (source, reading): (&Source, &Reading),
    topic: &Topic,
) -> Result<Failure> {
    let place = format!("offset {} of partition {}", event.offset, event.partition);
    if cause.code == RENAMED {
        let error = RENAMED.error(format!(
            "the origin seems to have renamed a column at {place}, since {cause}. If so, rename the \
             table's too. ALTER SOURCE ... ACCEPT goes on"
        ));
        return Failure::for_all_so_far(error, source, topic).await;
    } else if !reading.is_debezium {
        let error = MOVED.error(format!(
            "the origin has changed a row's key at {place}, and has not sent its long value; give \
             its table REPLICA IDENTITY FULL. Insert the row with its new key and that value, and \
             ALTER SOURCE ... ACCEPT goes on; such rows so far that are not there get the placeholder"
        ));
        return Failure::for_all_so_far(error, source, topic).await;
    } else if cause != truncation() {
        let error = cause.code.error(format!(
            "the change event at {place} cannot be applied: {cause}. Once that is mended, ALTER \
             SOURCE ... ACCEPT goes on; events so far that still fail in this way go to the rejects"
        ));
        return Failure::for_all_so_far(error, source, topic).await;
    }
    let steps = match topic.partitions(source.topic_id).await? {
        1 => "TRUNCATE the table",
        _ => "other partitions have no order with it, so delete the rows that the origin lacks",
    };
    let error = TRUNCATED.error(format!(
        "the origin was truncated at {place}; {steps}, and ALTER SOURCE ... ACCEPT goes on"
    ));
    let covers = OffsetBounds([(event.partition as u32, event.offset as u64 + 1)].into());
    Ok(Failure::Stop(SourceStop::new(error, covers)))
}
