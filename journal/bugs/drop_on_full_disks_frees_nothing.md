# On disks without a free byte, `DROP` freed nothing

**Found by** an independent test of disks, run by a model.

**How it showed.** `DROP TABLE` succeeded, its 150 MB stayed, and writes got `53100` for good.

**Cause.** Segments go only after a checkpoint that no longer names them. There was no room for it, and it came after a flush that failed first.

**Fix.** A second reserve is kept for such checkpoints. A region whose upkeep finds the disk full, and that has segments to give up, borrows it and saves one
without flushing. No other upkeep runs meanwhile, and the reserve is filled again at once. Sharing the log's reserve would have let flushes spend it.

**What is left.** The reserve is made while free space passes from four to two times its limit, so a disk that fills in one leap has none. A dropped view's state does not use it.

**Cost.** Up to 64 MiB more of a disk that is filling up.

**Test.** `a_drop_frees_its_segments_on_disks_without_a_free_byte` in `limits`.
