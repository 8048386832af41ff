# The console reported rows that were rolled back

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** `INSERT INTO f VALUES (1), (2); SELECT 1/0` showed the error, and then "INSERT 0 2".

**Cause.** The answer lists the tags of the statements before the error, as the PostgreSQL protocol does, and the editor
showed them as done.

**Fix.** After an error the editor marks each write since the last `COMMIT`, and each definition in an open block, as
rolled back. After `40003` it says that they may yet be saved.

**Cost.** None.

**Test.** "rows that an error took back are not reported as saved", in `crates/gateway/console/test/console.test.js`.
