# Change events were rejected until an upgrade was finished

**Found by** an independent test, run by a model.

**How it showed.** An update with a placeholder went to the rejects, and its row stayed stale.

**Cause.** Format 4 can neither read a row back nor keep a stop, so the reader went on.

**Fix.** It waits before the event, and tries again by itself.

**Cost.** Its partitions stand until the upgrade is finished. A node of 0.3.0 still rejects such events.

**Test.** `scripts/bugs/mended/change_events_are_rejected_during_upgrade.py`. Its finder saw it fail without the fix.
