# A damaged leader kept its group down for good

**Found by** the history check, once its injector again let a disk be emptied while another node's damage was hidden. A model ran it.

**How it showed.** One node had a damaged segment that nothing had read. All three were killed, and another returned empty. One region never
served again, though the third replica was sound and whole. Its leader sent the same bad checkpoint every ten seconds.

**Cause.** After a full restart a commit needs every voter, so it waited for the empty one, which needed a checkpoint. The leader learned of its
damage from that transfer and wanted to hand over, but a handover needs a commit in the leader's term. The sound follower's probation
waited for that commit too.

**Fix.** A damaged leader that has committed nothing for two seconds steps down, if a sound voter has all its log. One whose machine has
stopped already did so.

**Wrong guess.** The first test passed without the fix. Its checkpoints held every entry, so the follower's probation could end without a commit.

**Cost.** One more election, in that case alone.

**Test.** `a_damaged_leader_makes_way_after_all_restart_and_one_is_empty` in `replication`.
