# A view of 0.3.0 kept crossed elements

**Found by.** An independent test, run by a model.

**How it showed.** With an `unnest` as a group's key and within another column, each element was paired with all, and the view had no fence.

**Cause.** The fix had a gate, but no recall.

**Fix.** A view is recalled if its old plan unnests more often than its new one.

**Cost.** None known.

**Test.** `a_view_that_may_be_wrong_is_recalled_and_its_sound_neighbour_is_not`. It was written with the fix, and only the script was seen to fail without it.
