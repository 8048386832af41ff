# A result was titled "The first 0 rows"

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** It was the second result of a script whose first passed 8 MiB.

**Cause.** The editor named no reason for a cut.

**Fix.** A result that is cut before its 1,000th row says that the answer has reached 8 MiB.

**Cost.** None.

**Test.** "a result that the answer's size cut says so", in `crates/gateway/console/test/console.test.js`.
