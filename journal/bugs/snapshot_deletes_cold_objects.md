# A snapshot deleted its original's cold objects

**Found by.** The design of the cold tier, which listed it as a limit.

**How it showed.** A cluster started from a snapshot of disks, or from a copy without `stamp`, deleted objects that the original still listed.

**Cause.** Only a file's birth time told a copy from a restart, and a snapshot keeps that.

**Fix.** Each node keeps renewing [a token in the store](../cold-tier.md#deleting-objects). A cluster that finds one it did not write gives up deleting.
So does one whose folders all wake elsewhere or without their stamps, or whose address leads to its original. [The rest cannot be told](../cold-tier.md#what-no-server-can-tell).

**Cost.** Four small requests a node every 10 s, and no deletion for 30 s after a start.

**Test.** `a_snapshot_leaves_the_objects_of_its_original_alone`, and the six that follow it. Another host is staged by changing `place`. Another file system and a snapshot of memory have no test.
