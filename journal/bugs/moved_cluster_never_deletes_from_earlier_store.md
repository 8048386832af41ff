# A moved cluster never deletes from an earlier cold store

**Found by** an independent test of storage, run by a model.

A dropped stream's object stayed in the first of two stores.

**Cause.** A copy gives up all its stores, and setting `cold_store` again gave it back only that one.

**Fix.** The catalog remembers which it gave up. Setting one of them again gives back all.

**Test.** [Its script](../../scripts/bugs/mended/moved_cluster_never_deletes_from_earlier_store.py), which showed the bug before the fix.

**Cost.** None known.
