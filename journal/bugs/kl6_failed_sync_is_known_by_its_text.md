# A purge's failed sync was known only by a panic's text

**Found by** a review of the code, run by a model. No run showed it: today's engine does say "sync".

**Cause.** The engine panics at any failure in a purge. After a failed sync the node must stop, or the next purge would delete originals whose copies were never written.
After a full disk or a damaged entry it must not.

**Fix.** The engine now reaches its files through a layer of ours, which stops the node at the sync itself. Stopping at every unknown panic was
rejected, because a wipe beside a purge causes a harmless one.

A block that the disk cannot read while the log opens now counts as damage too. It stopped every start. That has no test, for want of a bad disk in CI.

**Test.** `a_failed_sync_stops_the_node_whatever_its_error_says` in `replication`.
