# A view took the least unnested element

**Found by.** An independent test, run by a model.

**How it showed.** `DISTINCT ON` over `unnest` gave an array's least element in a view, and its first in the query.

**Cause.** A view orders tied rows by their values, and the element's place was no key.

**Fix.** That place is the last key of `DISTINCT ON`. Such a view of format 4 is recalled.

**Cost.** None known.

**Test.** `query_small_answers.slt`, and the test of recalls. It was written with the fix, and only the script was seen to fail without it.
