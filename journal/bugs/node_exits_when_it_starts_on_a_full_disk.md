# A node exits when it starts on a full disk

**Found by** an independent test of the core under faults, run by a model.

**How it shows.** A node that was restarted on a disk without a free byte exited, five times. The runs' records showed no lost write.

**Open.** The cause was not traced, no fix was tried, and it has no script.
