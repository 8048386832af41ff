# Times and numbers within nested Avro values changed at the upgrade

**Found by** an independent comparison with 0.3.0, run by a model. No release had it.

**How it showed.** A nested time lost its nanoseconds in `jsonb`. `00:16:40.500` became `00:16:40.5`, and `1.0e-7` became `1e-7`, so a row with such a key was doubled.

**Cause.** [The new reader](../reading-records.md) spells parts of a document itself, where 0.3.0 had Arrow do it.

**Fix.** A document keeps nanoseconds in every source. One of format 4 spells nested times of day, and very large or small floats, as Arrow does.

**Test.** `a_source_of_format_4_reads_avros_nested_and_finest_times_as_it_did` (`ingest/src/records/tests/crossed.rs`). Only the finder's script was seen to fail without the fix.
