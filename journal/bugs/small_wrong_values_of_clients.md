# Small wrong values that clients saw

**Found by.** An independent test of clients, run by a model.

**How they showed, and why.** `pg_typeof(sum(x))` and the like gave a row for each input row, because the
binder dropped the argument and its aggregate with it. A constant key of `ROLLUP` was not NULL in the total's
row under `UNION` or `INSERT`, which took the constant in place of the column. `pg_size_pretty` was always
NULL. A catalog table hid a `WITH` query of its name. A float column in an `IN` list rounded the other items.

**Fix.** The binder notes an aggregate when it binds it. A constant key of grouping sets is text.
`pg_size_pretty` is computed, though still NULL around `pg_table_size` and its kin, which we lack. A name of
any of the statement's `WITH` queries is not the catalog's. The list was mended with [lists of
decimals](real_in_list_of_decimals.md). A view that exists, and that these rules would refuse, keeps the old
ones.

**Cost.** None.

**Test.** `query_binding.slt`, whose answers come from PostgreSQL 15. The old binary gives another answer in
each case.
