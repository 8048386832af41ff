# Flattened events without schemas are misread

**Found by** an independent test with Debezium 3.2.0, run by a model.

**How it shows.** With `ExtractNewRecordState` and no schemas, a `jsonb` value is saved as a JSON string. Under `time_unit = 'us'`, a `timestamp(3)` lands in January 1970. A decimal whose Base64 is all digits is saved as that number. With schemas or the envelope, each is right or refused.

**Cause.** Such a record does not tell that it is Debezium's, so it is read as any other JSON.

**Not fixed in 0.4.0.** Any other producer may send the same bytes, and mean the string, that time in 1970 and that number. So no rule of the record is right for both.

| way | why not |
|---|---|
| Apply the envelope's guards to every keyed source | It would reject each decimal in quotes, and change each JSON string that looks like a document. |
| Only reject odd times of 1970 | It is a guess, which rejects the sound times of a device whose clock is not set. |
| Know Debezium by its headers `__debezium.context.*` | Only newer versions send them, and a pipeline may drop them. Not tried. |
| An option that says so | The default would stay wrong. |

**Closed.** [A source now declares what its events are](../declared-events.md). Without an `envelope`, each of these three values stops it. The test is `a_source_without_an_envelope_stops_where_debeziums_meaning_would_differ` (`tests/kafka/declarations.rs`).
