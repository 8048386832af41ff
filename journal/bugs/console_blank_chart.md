# A view's chart was blank

**Found by.** An independent test of the console, run by a model.

**How it showed.** It had an infinite time, or an array of numbers.

**Cause.** Both were taken for values that can be drawn.

**Fix.** They are left out.

**Cost.** None.

**Test.** In a browser: "a view over a plain one has its lineage, and a chart of finite numbers". It fails without the fix.
