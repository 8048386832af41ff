# A dead node's figures looked current

**Found by.** An independent test of the console, run by a model.

**How it showed.** Its memory stayed in the list, and its own console showed a rising freshness.

**Cause.** The last report was shown whatever the state, and bad figures were never dimmed.

**Fix.** It has no memory, and a console without its node dims all figures.

**Cost.** None.

**Test.** In a browser: "a dead node shows as down, and a console without its node says so". It fails without the fix.
