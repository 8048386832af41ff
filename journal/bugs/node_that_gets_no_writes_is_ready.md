# A node that gets no writes is ready

**Found by** an independent test, run by a model.

Its link dropped large packets. It passed `/readyz`, and stopping the next node stopped all writes.

**Cause.** Lacking committed entries counted only after a silence, so that a busy node would stay ready.

**Partial fix.** A replica that lacks committed entries, and has got none for 5 s, is not caught up. One whose own memory is full does not count.

**Still open.** The script had passed every run of CI but one, and was taken to hold. In 114 runs side by side it showed the bug 31 times.
In the three that were read, every write got `40003` after 15 s even before the next node was stopped, and `/readyz` passed and failed by turns.
The likely cause is that the node leads the writes' region: nothing then reaches it or commits, so it lacks no committed entry. No fix was tried.

**Test.** [An expected failure](../../scripts/bugs/open/node_that_gets_no_writes_is_ready.py). Until the rest is fixed, no script demands the part that is.

**Cost.** None known.
