# A call that read only the clock gave an internal error

**Found by** an independent test of views, run by a model.

**How it showed.** A view with `string_agg('x', ...) FILTER (WHERE date '2999-01-09' >= current_date - 30)` was refused with `XX000`. 0.3.0 refuses it too. The `ROLLUP` of the first case played no part.

**Cause.** Each part that uses `now()` and names no column is computed once, beside the clock. That took whole calls of groups and windows too.

**Fix.** Only their arguments are (`views/src/now.rs`).

**Cost.** It takes effect when the upgrade finishes.

**Test.** `a_call_of_a_group_or_window_may_read_nothing_but_the_clock` (`views/tests/views/leaps.rs`). Only the script was seen to fail without the fix.
