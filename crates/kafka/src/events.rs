//! Change events that cannot be applied. To go on past one would leave the table unlike its origin.

use tidemark_base::{Code, Error, Result, release};
use tidemark_catalog::{OffsetBounds, Source, SourceStop};
use tidemark_ingest::records::{
    self, AvroSchemas, NOT_PLAIN, Reading, UNIDENTIFIED, UNTYPED, truncation,
};
use tidemark_ingest::rows::is_of_expired_key;

use crate::habits::RENAMED;
use crate::stopped::Failure;
use crate::topic::{Record, Topic};

/// The code of the stop at a `TRUNCATE`, so that the `ACCEPT` of no other error covers one.
const TRUNCATED: Code = Code(*b"55K03");

/// Whether a record that has failed stops its source. Otherwise it goes to the rejects.
pub fn stops(
    source: &Source,
    (reading, schemas): (&Reading, &AvroSchemas),
    (record, bytes): (&Record, &records::Record),
    cause: &Error,
) -> bool {
    let code = if *cause == truncation() { TRUNCATED } else { cause.code };
    (code == NOT_PLAIN || reading.is_event(schemas, bytes))
        && !is_of_expired_key(cause)
        && !source.accepts(code, record.partition as u32, record.offset as u64)
}

pub async fn stop_at(
    event: &Record,
    cause: Error,
    source: &Source,
    topic: &Topic,
) -> Result<Failure> {
    let place = format!("offset {} of partition {}", event.offset, event.partition);
    if cause.code == RENAMED {
        let error = RENAMED.error(format!(
            "the origin seems to have renamed a column at {place}, since {cause}. If so, rename the \
             table's too. ALTER SOURCE ... ACCEPT goes on"
        ));
        return Failure::for_all_so_far(error, source, topic).await;
    } else if [NOT_PLAIN, UNTYPED, UNIDENTIFIED].contains(&cause.code) && release::in_force() < 6 {
        // The earlier release can take the record, and no option can mend it yet.
        return Ok(Failure::Passing(
            cause
                .code
                .error(format!("it waits at {place} until the upgrade is finished, since {cause}")),
        ));
    } else if cause != truncation() {
        let noun = if cause.code == NOT_PLAIN { "record" } else { "change event" };
        let error = cause.code.error(format!(
            "the {noun} at {place} cannot be applied: {cause}. Once that is mended, ALTER \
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
