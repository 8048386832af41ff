# During an upgrade, a subscriber resumed across an accepted copy

**Found by** an independent test of the operator's tools, run by a model.

Folders from before an upgrade were put back during its trial. A subscriber resumed after an epoch of the other history, and had rows 1 and 2 where the table had 1 and 3.

**Cause.** A copy's epochs [leap](../going-back.md) only once the upgrade is finished. Until then they have the numbers of the original's.

**Fix.** A copy that has yet to fork refuses `AFTER EPOCH` with `72000`. A number does not say which history gave it out, so no narrower rule is safe.

**Test.** [Its script](../../scripts/bugs/mended/subscriber_resumes_over_copy_in_upgrade.py) showed the bug before the fix.

**Cost.** On a copy, a subscriber starts again after every lost connection, until the upgrade is finished. A node that still runs 0.3.0 refuses nothing.
