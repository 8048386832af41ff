# Stop hit another query

**Found by.** An independent test of the console, run by a model.

**How it showed.** The next query moved into the row of one that had ended.

**Cause.** Only the list of connections stood still under the pointer.

**Fix.** That of statements does too.

**Cost.** None.

**Test.** In a browser: "Stop stays with its statement when that ends under the pointer". It fails without the fix.
