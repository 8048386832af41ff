# A subscriber resumes across a restore

**Found by** an independent test, run by a model.

Once the restored cluster had counted far enough, the subscriber got no error. It had 1, 2 and 4, and the table 1, 3 and 4.

**Cause.** Every new cluster counted from 0.

**Fix.** A restore [leaps to a number that was never used](../going-back.md).

**Test.** [Its script](../../scripts/bugs/mended/subscriber_resumes_across_a_restore.py), which showed the bug before the fix.

**Cost.** A restored cluster's epochs have eleven digits.
