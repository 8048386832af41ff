# A view with a sum and a maximum could not gain an average

**Found by.** An independent test, run by a model.

**How it showed.** `53400`, "two of its totals have become one".

**Cause.** The sum counted its widened values, and the maximum the plain ones. The heir's one count had both as its source.

**Fix.** Two counts may become one if they agree in every group, which the heir checks as it takes them over.

**Cost.** None known. A node of 0.3.0 still refuses.

**Test.** `inheritance.slt`. It was written with the fix, and only the script was seen to fail without it.
