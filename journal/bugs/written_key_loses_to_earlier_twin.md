# A written key of grouping sets lost to an earlier twin

**Found by.** An independent test of the SQL fixes, run by a model.

**How it showed.** Under `ROLLUP (name, lower(name))`, `lower(name) LIKE 'a'` had a value where its key is NULL, if `name ILIKE 'a'` stood before it. The last release had that item right.

**Cause.** [The notes of what was written](grouping_sets_match_inner_parts.md) know an expression by its bound form, which these two share, and the first note decided.

**First fix.** The key counted as written if any of the twins wrote it. The `ILIKE` beside such a twin was then NULL with the key, and so was `n + 5000000000` beside `n::bigint + 5000000000`.

**Fix.** Each mention of a column carries its place, in a field that no comparison of expressions sees. A part stands for a key only if it was written with those very mentions.

**Cost.** Views with such twins count as changed at an upgrade.

**Test.** "An earlier item" and "A key stands only for the mention" in `name_scopes.slt`.
