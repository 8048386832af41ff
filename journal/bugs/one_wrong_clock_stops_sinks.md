# One wrong clock stopped sinks

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** The sinks of a node that was two hours ahead failed with `InvalidTimestamp`.

**Cause.** The library stamped records with the node's clock.

**Fix.** They get the time of the newest epoch.

**Cost.** None.

**Test.** `scripts/bugs/mended/one_wrong_clock_stops_sinks.py`.
