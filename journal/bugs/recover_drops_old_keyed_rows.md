# `recover` dropped old rows of a keyed table

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** A survivor missed one `UPDATE`. After `recover`, 328 of 1,000 old rows were left.

**Cause.** A partition learns that a version has committed only from the next attempt. One that lacked the last
epoch's version was put back to its *committed* one, and so also lost the pending one, however old.

**Fix.** All groups return to the newest epoch that they cover, and a pending version counts if that epoch names it.
[The design](../recovery.md) has the rest. Always keeping the pending version would pass the script, but adopts
attempts that failed.

**Cost.** None of its own.

**Test.** `uneven_survivors_keep_no_part_of_a_write_and_a_resent_one_counts_once`.
