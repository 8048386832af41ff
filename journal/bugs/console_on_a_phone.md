# The console did not fit a phone

**Found by.** An independent test of the console, run by a model.

**How it showed.** The SQL tab was cut off, and statements wrapped after seven characters.

**Cause.** The tabs could not wrap, and statements had no least width.

**Fix.** Both have that now.

**Cost.** None.

**Test.** In a browser: "on a phone every tab is in sight, and a statement has room". It fails without the fix.
