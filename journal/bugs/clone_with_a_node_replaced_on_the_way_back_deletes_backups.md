# A clone that gets a new node while it is back on 0.3.0 deletes its original's backups

**Found by** an independent try of [the fix for a clone that goes back](clone_that_went_back_deletes_the_originals_backups.md), run by a model. That fix did not cause it.

**How it shows.** A clone is accepted during an upgrade and goes back to 0.3.0. There one node gets an empty disk. That node is upgraded first, and coordinates when the upgrade is finished. Epochs never leap, and `backup --keep 1` deletes the original's only backup.

**Cause, from reading.** The new folder has no `unforked`. A node asks only the meta leader whether its cluster is a copy, and that ran 0.3.0. Once it leads, `Lineage::follow` clears the pending fork on the others.

**No fix was built.** `follow` does so on purpose: a leader that is no copy shows that a moved node has joined its original. An exact rule must tell that leader from one that joined a clone unawares. It could ask every member before the upgrade is finished.

**Gone with format 6.** No cluster that this release has run can go back to 0.3.0, and 0.4.0 keeps the lineage. The script is deleted.
