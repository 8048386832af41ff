# Lineages mistook plain views

**Found by.** An independent test of the console, run by a model.

**How it showed.** One linked to no page, and its table showed twice.

**Cause.** Whatever reads a table was taken for a materialized view, and those also list what they read through plain ones.

**Fix.** Plain views have no link, and their tables show under them alone.

**Cost.** None.

**Test.** In a browser: "a view over a plain one has its lineage, and a chart of finite numbers". It fails without the fix.
