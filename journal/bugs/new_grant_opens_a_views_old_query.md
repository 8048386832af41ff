# A new grant opened a view's old query

**Found by.** An independent test of the fixes to names and rights, run by a model.

**How it showed.** A view was narrowed and then granted. The grantee read the wider query at an earlier epoch.

**Cause.** Today's grants on a name covered all its earlier definitions.

**Fix.** A read through a view that has been replaced since needs its epoch's grants too.

**Cost.** Each binding checks rights once more. A grant on a table still opens its earlier epochs, with their deleted rows and dropped columns.

**Test.** `a_grant_opens_no_query_that_was_replaced_before_it` in `gateway/tests/clients/rights.rs`. It was written with the fix, so only the script was seen to fail.
