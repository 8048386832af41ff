# A cold store that goes during an upload loses rows

**Found by** reading the fix for missing mounts, by a model. A script then showed it.

An object was listed, but was not in the store.

**Cause.** The store was checked only before an upload.

**Fix.** It is checked again before the objects are listed. A mount that goes and comes back within one upload is still missed.

**Test.** [Its script](../../scripts/bugs/mended/store_that_goes_during_upload_loses_rows.py), which showed the bug before the fix.

**Cost.** One more read of the marker by two nodes for each upload.
