# Rare queries answered unlike PostgreSQL

**Found by.** An independent test, run by a model.

**How it showed.** An aggregate in a subquery's unused `WINDOW` did not group it. `percentile_cont` gave 0 for -0. An upsert of one key twice succeeded, if it set all other columns.

**Cause.** The window's keys were never bound. The result was made canonical for the sake of NaN, and a descending one subtracted from 0. Such an upsert is planned as a plain `INSERT`, whose last row of a key wins.

**Fix.** The keys are bound, and a value that is picked keeps its sign.

The upsert's keys are kept as digests of 128 bits, which go to a file in sorted runs, and a repeat gets `21000` at the statement's end. At first we left this, as the error stops programs that work with 0.3.0. But a query's rows have no order, so which one won was chance, and any other `DO UPDATE` was already refused.

**Not chosen.** The transaction's list of keys, which must fit in memory, while this upsert may have any size. A window in the plan, which would reorder `RETURNING`.

**Cost.** Views of 0.3.0 keep the old results. An upsert hashes and sorts its keys, and beyond 262,144 rows takes 16 bytes of disk for each. A program that counts on the last row must leave out its `ON CONFLICT`.

**Test.** `query_small_answers.slt`. It was written with the fix, and only the script was seen to fail without it.
`upserts.sql`, which PostgreSQL judges, and `an_upsert_of_any_size_is_refused_exactly_if_it_has_a_key_twice` were seen to fail without theirs. `gateway_habits.slt` had demanded that the last row wins.
