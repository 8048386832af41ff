# An accepted copy uses the numbers of epochs again

**Found by** an independent test of upgrades and recovery, run by a model.

A subscriber resumed after an epoch of the other history. Its rows added up to three, where the view had one.

**Cause.** The copy counted on from its own last epoch.

**Fix.** It begins [a history of its own](../going-back.md), whose epochs leap ahead. The subscriber gets `72000`.

**Test.** [Its script](../../scripts/bugs/mended/accepted_copy_reuses_epochs.py) showed the bug before the fix, and was made stricter afterwards.

**Cost.** Subscribers start again after a plain move too.
