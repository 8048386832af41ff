# Replaced source is checked in public

**Found by.** An independent test of rights, run by a model.

**How it showed.** After `hr.totals` was replaced, reads of a plain view at earlier epochs were checked against `public.totals`.

**Cause.** Today's catalog lacked the source's id, so the check fell back on the name as it was written.

**Fix.** That of [the older epoch](older_epoch_outlasts_revoke.md), which needs no fallback.

**Cost.** None.

**Test.** `a_replaced_source_is_checked_in_its_own_schema` in `gateway/tests/clients/rights.rs`. It was written with the fix, so only the script was seen to fail.
