# Blind update refuses constants

**Found by.** An independent test of the release, run by a model.

**How it showed.** A role with only `UPDATE` got `42501` for `SET n = -1`, a cast, a typed literal or `DEFAULT`.

**Cause.** Only bare literals counted as constants.

**Fix.** Those forms count too.

**Cost.** None. Other expressions, such as `1 + 1`, still need `SELECT`.

**Test.** `an_update_needs_select_only_if_it_reads_a_value` in `gateway/tests/clients/rights.rs`. It was written with the fix, so only the script was seen to fail.
