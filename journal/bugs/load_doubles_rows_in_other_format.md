# The same rows in another format were loaded twice

**Found by.** An independent test of clients, run by a model.

**How it showed.** One result was exported as CSV and as Parquet, and both were loaded into a stream. With a timestamp among the columns,
every row was there twice.

**Cause.** A load's digest was of its values' spelling, and Parquet's times are spelled with `T` and `Z`. Booleans and floats differ too.

**Fix.** Rows are also hashed as the server would write their values. That digest and its sample are further words in the load's
record, and every comparison goes by either. So a copy in another format is skipped, finishes an interrupted load, grows, or is refused as edited.

**Not chosen.** Changing Parquet's spelling, or hashing only values. Either would have made the stored digests mean something else, and
files that were loaded before would have been loaded again.

**Cost.** The first pass reads and writes each value that is not text once more, and a record is twice as long. Neither was measured.
A load by an earlier release has recorded no values, and is known only by its spelling.

**Test.** `rows_are_known_in_any_format` and `a_load_is_still_known_by_the_digest_of_its_spelling` in
`tidemark/tests/commands/files/counting.rs`, and `an_interrupted_load_is_finished_from_a_file_that_spells_its_values_otherwise` in `overlaps.rs`.
