# Objects that expired under a missing mount blocked corrections

**Found by** an independent test of the cold tier, run by a model.

**How it showed.** A share was not mounted while an object expired. A later `DELETE` was refused for good, though the share was back.

**Cause.** The object counted as lost, so it left a gap in place of its summary.

**Fix.** An object is lost only if its store's marker is there, and it is still missing after that. Otherwise the store is away.

**Cost.** Reads under a missing mount get `58030`, not `58P01`. Objects of a store that is gone for good do not expire.

**Test.** `an_object_is_lost_only_if_its_store_is_there` (objects). The finder's script showed the bug without the fix, and held with it. The test was written with the fix, and not run without it.
