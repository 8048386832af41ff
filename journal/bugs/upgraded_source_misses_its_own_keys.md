# An upgraded source missed its own keys

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** Updates doubled rows and deletes missed, if the key had a time without a zone.

**Cause.** [The mended conversions](kafka_times_and_numbers_are_misread.md) gave other values than the stored ones.

**Fix.** A source that format 4 created keeps those of 0.3.0.

**Cost.** It also keeps reading such times as UTC, until it is created again.

**Test.** `a_source_of_format_4_reads_the_values_that_it_did` (`ingest/src/records/tests/crossed.rs`). Only the finder's script was seen to fail without the fix.
