# A renamed field was dropped in silence

**Found by** an independent test, run by a model.

**How it showed.** Once the producer had renamed `kwh` to `energy`, rows had NULL, with no reject.

**Cause.** Each record was judged alone, and may lack optional fields and have unneeded ones.

**Fix.** Each partition saves with its offset which columns all its records have filled, and which spare fields any has had. After 100 records, one that trades such fields for new ones stops the source.

**Other ways.** **This narrows the case, and no rule can close it.** `{id, kwh}` and then `{id, energy}` are also the very bytes of a producer whose `kwh` is optional and whose `energy` is unneeded, and a source must take those. So a source can only weigh how many records had the field. Judging after one would stop most topics with two kinds of record at once, and running ones at an upgrade. `NOT NULL` is how a table says that a field is required.

**Cost.** About 30 bytes with each offset, in format 5. A rare kind of record can cause a needless stop, once for each partition and `ALTER`. The sets are rough, so they miss some renames and never invent one.

**Test.** `a_renamed_field_stops_a_source_and_optional_or_unneeded_ones_do_not` (`tests/kafka/fields.rs`). It was seen to fail without the fix. The script stays, for a rename after one record.
