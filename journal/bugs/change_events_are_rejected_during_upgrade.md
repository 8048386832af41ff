# Change events were rejected until an upgrade was finished

**Found by** an independent test, run by a model.

**How it showed.** An update with a placeholder went to the rejects, and its row stayed stale.

**Cause.** Format 4 can neither read a row back nor keep a stop, so the reader went on.

**Fix.** It waits before the event, and tries again by itself.

**Cost.** Its partitions stand until the upgrade is finished. A node of 0.3.0 still rejects such events.

**Closed.** No release serves beside 0.3.0 any more, so the wait and its script are gone.
