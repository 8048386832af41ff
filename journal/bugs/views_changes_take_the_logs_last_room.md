# Views' changes took the log's last room

**Found by** an independent test of full disks, run by a model.

**How it showed.** Inserts whose views needed more room than the disks had left every group without a leader, and `DROP` failed.

**Cause.** A partition took changes of any size until space was exhausted, which a node looked at twice a second.

**Fix.** A node counts each entry against its room as it takes it, and tells its peers what is left. A proposal must fit that on its leader and on a live majority. A partition's entries count twice, since a checkpoint must copy them, and a node that is short of space saves early. [The options](../full-disks.md#drawing-room).

**Cost.** `53100` comes sooner, by the partitions' unsaved log, which is usually at most 128 MiB each. A group with one full node and one that is away refuses large writes, where they waited. Frames have a new field, so peers' room counts only once the upgrade has finished.

**Test.** `an_administrator_drops_the_views_with_which_a_reader_has_filled_the_disks` (limits), and two tests of proposals in `replication`. The finder's script showed the bug without the fix, and held with it. On a build from before the fix, the test in `limits` had not ended after 170 s, though it takes under a minute.
