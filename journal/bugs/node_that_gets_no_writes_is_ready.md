# A node that gets no writes is ready

**Found by** an independent test, run by a model.

Its link dropped large packets. It passed `/readyz`, and stopping the next node stopped all writes.

**Cause.** Lacking committed entries counted only after a silence, so that a busy node would stay ready.

**Fix.** A replica that lacks committed entries, and has got none for 5 s, is not caught up. One whose own memory is full does not count.

**Test.** [Its script](../../scripts/bugs/mended/node_that_gets_no_writes_is_ready.py), which showed the bug before the fix.

**Cost.** None known.
