# A dropped view's page kept its state and rows

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** "There is no such view" stood beside "State running" and the old rows.

**Cause.** The page returned early, and left what it had drawn.

**Fix.** It hides all of that, and stops its chart.

**Cost.** None.

**Test.** "a dropped view's page shows nothing of it", in `crates/gateway/console/test/console.test.js`.
