# A clone that went back to 0.3.0 deletes its original's backups

**Found by** an independent test of upgrades and copied folders, run by a model.

**How it showed.** Folders of 0.3.0 were copied, and started by 0.4.0 with `--accept-copy`. A backup to the original's place was rightly refused. All nodes then went back to 0.3.0, and were upgraded again to the end.
Now `backup --keep 1` to that place succeeded, and deleted the original's only backup. The clone's epochs never leapt. If only one node goes back, it does not happen.

**Cause.** Until format 5 is in force, only each folder's `stamp` says that the cluster must begin a history of its own (`Lineage::must_fork`). Release 0.3.0 writes that file anew without it.
All clones of 0.3.0 share their original's backups, so this is a gap in the fix for that.

**Fix.** While the fork is due, the file `unforked` says so too, with the copy's name in backups. Release 0.3.0 leaves that file alone, and a node reads it if its stamp has no lineage.
It has nothing else of the lineage, such as the epoch reached, which a run of 0.3.0 would outdate.

**Test.** [The script](../../scripts/bugs/mended/clone_that_went_back_deletes_the_originals_backups.py), which fails without the fix.

**Cost.** One more file in a folder, until the fork. Going back no longer undoes `--accept-copy`, so a cluster that was only moved needs a new destination again once it is upgraded.

**Left.** While the clone runs 0.3.0, it shares its original's backups, as all clones of that release do.
