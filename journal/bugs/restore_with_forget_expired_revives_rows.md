# A restore with `--forget-expired` brought back expired rows

**Found by** an independent test of the manual's caveats, run by a model.

**How it showed.** The restored table had `1, 2, 200` where the original had `1, 2`.

**Cause.** The command ended a tier for each of the backup's omissions. A cluster that fills its views again has fewer, and matched its own to the wrong ones.

**Fix.** The command ends only the tiers that the restored cluster has (`Catalog::restored_tiers`).

**Cost.** None.

**Test.** `a_suspended_view_changes_no_answer_of_its_table` and its twin with a failing view (`tidemark/tests/keeping/expiry.rs`) take a hold, a longer retention, a new view and a migration in every order, and then restore in every way. They were written with the fix, and only the script was seen to fail.
