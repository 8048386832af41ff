# A node that gets no writes is ready

**Found by** an independent test, run by a model.

Its link dropped large packets. It passed `/readyz`, and stopping the next node stopped all writes.

**Cause.** Lacking committed entries counted only after a silence, so that a busy node would stay ready.

**Partial fix.** A replica that lacks committed entries, and has got none for 5 s, is not caught up. One whose own memory is full does not count.

**The rest.** With only that, the script still showed the bug in 31 of 114 runs. A node that leads the writes' region gets none of them, so it lacks no committed entry.
Its pulses are small, so its links were alive and it kept its leads.

**Fix.** Every five seconds, and always while a link is dead, a frame follows 9,000 bytes of ballast on the same connection. A link that drops large packets stops there.
The node then counts as cut off: it loses its leads, and is not ready.

**Test.** [The script](../../scripts/bugs/mended/node_that_gets_no_writes_is_ready.py), and a test in `crates/replication/src/links.rs`.

**Cost.** 1.8 kB a second on a link that carries no frame as large.
