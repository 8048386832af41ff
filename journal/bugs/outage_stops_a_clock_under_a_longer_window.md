# An outage stops a view's clock under a longer window

**Found by.** An independent test of the fixes to expiry, run by a model.

**How it shows.** After an outage of two minutes, a reader's history is gone. No release had this.

**Cause.** A fix for leaps stopped a view's clock if any of its windows of `now()` was outrun. A longer window then dropped rows before they were final.

**Fix.** That fix was taken back, so its bug is open again.

**Test.** The finder's script holds. The code is as in 0.3.0, and no test was added.
