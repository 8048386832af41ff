# A block's GRANT went to a swapped table

**Found by.** An independent test of the fixes to names and rights, run by a model.

**How it showed.** A block granted and revoked on `t`. Another connection swapped a private table in under that name, and the commit changed that one's grants.

**Cause.** A change of rights has only names, and kept no note of what they had meant.

**Fix.** Its step has [premises](../names-at-commit.md) too. They also fail if a relation is dropped and its name is taken, unless that is by a view's replacement.

**Cost.** The commit gets `40001`.

**Test.** `a_blocks_grant_goes_to_no_other_relation_than_it_named` in `gateway/tests/clients/rights.rs`. It was written with the fix, so only the script was seen to fail.
