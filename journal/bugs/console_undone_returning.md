# An undone `RETURNING` looked saved

**Found by.** An independent test of the console, run by a model.

**How it showed.** Its card was an ordinary one.

**Cause.** A result with columns did not show its fate.

**Fix.** Its title does.

**Cost.** None.

**Test.** In a browser: "rows that a write returned say if it was rolled back". It fails without the fix.
