# A cancelled read of a deferred view went on

**Found by.** A profile of `dense`, in which it took up to an eighth of all CPU.

**Cause.** Once a read is stopped, every expression fails. That was taken for errors of single rows, so each batch of every stripe was halved down to its rows.

**Fix.** The read checks for a stop before each batch (`dataflow/src/runtime/deferral/read.rs`).

**Test.** `a_read_that_is_stopped_leaves_the_waiting_rows_alone`.
