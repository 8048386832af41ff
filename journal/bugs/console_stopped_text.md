# A stopped text hid a saved change

**Found by.** An independent test of the console, run by a model.

**How it showed.** A `DELETE` after `CREATE MATERIALIZED VIEW` was saved and had no card, and Queries said "Stopped."

**Cause.** A result was dropped if its commit failed afterwards, as it waited for the view.

**Fix.** It is noted before the commit, or after one that took effect. Stop says only that it has asked, and of which statement.

**Cost.** None.

**Test.** In a browser: "a stopped text shows every change that it saved". It fails without the fix.
