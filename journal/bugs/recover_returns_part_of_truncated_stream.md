# `recover` could bring back part of a truncated stream

**Found by** reading, by the model that listed what `recover` must fence. It was not seen in a run.

**Cause.** Only the catalog has a stream's `TRUNCATE`. Once no epoch has the rows, each region deletes the segments that hold no others. If the catalog is then lost, the rest returns.

**Fix.** A region notes for which truncation it has deleted segments, and the stream is fenced if the catalog lacks that one.

**Test.** `truncated_rows_are_hidden_at_once_and_deleted_once_no_epoch_has_them` (storage) checks the region's part. No test loses such a catalog.
