# An administrator's view hides a revoke

**Found by.** An independent test of rights, run by a model.

**How it showed.** An administrator's view read an analyst's. After a `REVOKE`, the analyst still read the table through both.

**Cause.** The walk stopped at a view that an administrator owns.

**Fix.** A read checks the owner of [every view that it goes through](older_epoch_outlasts_revoke.md). Creating a view keeps the old walk, so that entries replay as they did.

**Cost.** Such a view is now refused to all but administrators, as in PostgreSQL.

**Test.** `no_chain_of_views_outlasts_a_revoke_at_any_epoch` in `gateway/tests/clients/rights.rs`. It was written with the fix, so only the script was seen to fail.
