# `recover` undoes a `REVOKE` that a survivor had enforced

**Found by** an independent test of rights, run by a model.

A role read its table again, and a dropped superuser logged in.

**Cause.** Nodes outside the meta group had the catalog only in memory, and this one had restarted.

**Fix.** Each node saves the newest catalog and settings that it has heard of, and `recover` takes the newest of all. It also says that changes from a time when no survivor ran must be repeated, for [nothing can tell of those](../going-back.md#what-no-server-can-tell).

**Test.** [Its script](../../scripts/bugs/mended/recover_undoes_a_revoke.py) showed the bug before the fix, and was made stricter afterwards.

**Cost.** One more file in each folder. It is saved a moment after the statement returns.
