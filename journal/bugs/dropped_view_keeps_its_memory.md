# A dropped view still counts against the memory for definitions

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** `CREATE MATERIALIZED VIEW` gets `53200`, which advises dropping some. After a view of the same size is dropped it still does, until all views of that cohort are gone.

**Cause.** Not traced. The cohort seems to keep the dropped view's text.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/dropped_view_keeps_its_memory.py) is an expected failure.
