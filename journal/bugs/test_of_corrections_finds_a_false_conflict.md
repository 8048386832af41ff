# The test of corrections under splits found a false conflict

**Found by** runs of the views' tests on a loaded machine, by a model.

**How it showed.** `splits::corrected_views` failed now and then with "a false conflict".

**Cause.** It was in the test's engine. That sometimes runs one more epoch before a read, and only when load has left a view behind. If that epoch ended a split, it dropped the watch of a postponed correction, as splits do. The test then looked for the watch, and took its absence for a conflict.

**Fix.** The test looks for the watch in the epoch that gave the verdict. It still fails for any refusal that has neither a watch nor a true conflict.

**Test.** With that further epoch forced at the end of each split, the test failed in a second without the fix, and passed with it.
