# Older epoch outlasts revoke

**Found by.** An independent test of rights, run by a model.

**How it showed.** After a `REVOKE`, a role replaced its inner view by a constant, and read the outer one at an earlier epoch.

**Cause.** The plan had that epoch's views, and the check walked through today's.

**Fix.** Binding records every view that a read goes through, as `Reads`. Today's grants are checked on exactly those, for subscriptions too.

**Cost.** None.

**Test.** `no_chain_of_views_outlasts_a_revoke_at_any_epoch` in `gateway/tests/clients/rights.rs`. It was written with the fix, so only the script was seen to fail.
