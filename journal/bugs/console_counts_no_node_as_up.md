# The console showed "0 of 3 are up" after one kill

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** It did so for a moment after one node was killed.

**Cause.** The others are `catching_up` until their groups have leaders again, and only `up` was counted.

**Fix.** Every node that is not down counts, and the note says how many are not ready.

**Cost.** None.

**Test.** "nodes that are catching up count as up", in `crates/gateway/console/test/console.test.js`.
