# The console guessed what a text had saved

**Found by** an independent test of 0.2.0, run by a model.

**How it showed.** A text that was stopped during its new view's fill showed "DROP: may have been rolled back", though it had committed. An `INSERT`
before a `ROLLBACK TO` showed as saved. After an `INSERT` whose answer was lost, the next query did not wait for its row, which invited a second insert.

**Cause.** The page worked each statement's fate out from the tags, which was mended [twice](console_reports_rolled_back_rows.md)
[before](console_calls_saved_work_rolled_back.md). Tags name no savepoint, and do not say whether a commit came before an error.

**Fix.** The node, which knows, gives each change's fate in its result, and the page's guessing is deleted. A lost or doubtful answer counts as a write.

**Test.** Three in the console's tests: "rows that a savepoint took back", "a text that is stopped after its commit", and "a run after a lost answer".
