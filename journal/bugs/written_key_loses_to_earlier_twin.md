# A written key of grouping sets lost to an earlier twin

**Found by.** An independent test of the SQL fixes, run by a model.

**How it showed.** Under `ROLLUP (name, lower(name))`, `lower(name) LIKE 'a'` had a value where its key is NULL, if `name ILIKE 'a'` stood before it. The last release had that item right.

**Cause.** [The notes of what was written](grouping_sets_match_inner_parts.md) know an expression by its bound form, which these two share, and the first note decided.

**Fix.** The key counts as written if any of the twins wrote it. For twins, that undoes the earlier fix.

**What is left.** The `ILIKE` beside such a twin is read from the key too, as in the last release. Bound expressions would have to carry where they were written, which was not tried.

**Cost.** That wrong NULL, and the same for `n + 5000000000` beside `n::bigint + 5000000000` under the key `n::bigint`.

**Test.** "An earlier item" in `name_scopes.slt`. `scripts/bugs/open/twin_of_written_key_is_null.py` shows what is left.
