# A refused `cold_store` ends all deletions

**Found by** an independent test, run by a model.

The setting was sent through a node without the mount. A dropped table's objects then stayed.

**Cause.** The statement left a marker under the mount point. The node took that folder for the store, missed its claim there, and took the cluster for a copy.

**Fix.** A refused setting deletes the marker that it made. A missing claim counts only if [most of the meta group](first_claim_under_a_missing_mount.md) sees the same marker.

**Test.** [Its script](../../scripts/bugs/mended/refused_cold_store_ends_all_deletions.py), which also leaves a marker as 0.3.0 did. Its finder saw it fail; we ran it only with the fix.

**Cost.** None known.
