# A run in the editor missed the rows of the one before

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** Under load a `SELECT` lacked the row of the last `INSERT` in 5 of 10 tries.

**Cause.** Each run is a connection of its own, and a read covers only its own connection's writes.

**Fix.** After a run that wrote, the editor sends `FLUSH` before the next.

**Cost.** That next run waits for an epoch.

**Test.** "a run sees the rows of the one before", in `crates/gateway/console/test/console.test.js`.
