# A suspended view still had its stream show expired rows

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** A failing view was suspended, and gave `53400`. Its stream showed the expired rows until the next write, and a
view that was created meanwhile counted them for good.

**Cause.** Which rows are shown went by the epoch's errors alone. A suspended view keeps its last error there until it has a backlog.

**Fix.** The rule also asks the catalog whether the view is suspended. Holds begin and end as before.

**Cost.** None.

**Test.** The case of `failing` in `view_holds.slt`.
