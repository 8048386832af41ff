# A small Flight batch aborted the node

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A column of Arrow's null type with 2^36 rows made an allocation fail. A dictionary of one 8 kB value
for 200,000 rows took 1.6 GB.

**Cause.** Some of Arrow's types hold a value once for any number of rows, and a batch was written out whole.

**Fix.** Such a batch is cut into pieces of at most 8 MiB as it is read, for ingest and parameters alike. One of over
2^28 rows gets `54000`.

**Cost.** The pieces are sized by the longest value, so one very long value makes them all short.

**Test.** `a_value_that_is_sent_once_for_many_rows_comes_in_small_pieces` and `a_batch_of_billions_of_nulls_is_refused`.
