# A long constant in a view's window passed the memory cap

**Found by.** Reading, after [the fix for windows' results](window_repeats_long_value_past_the_cap.md). A model then tried 23 shapes on a real node.

**How it showed.** With a constant of 60 kB and 8,000 rows, a node of 256 MiB peaked at 490 to 1,446 MiB in 19 of them. The constant was
an argument of a window function, or a delimiter, value or order of `string_agg`, `array_agg`, `mode` or `percentile_disc`.

**Cause.** The planner leaves constant operands in the call, and the operator makes a column of each. It reserved only for its stored rows, which lack them.

**Fix.** All its methods read rows in one place, which now also reserves for each row's copy of any constant text of over 32 bytes
(`dataflow/src/operators/window/mod.rs`). Where a partition is computed whole that counts three times, since a delimiter goes into the result too.
The view then takes its input in slices, or is suspended, as with a column of that width.

**Rejected.** Refusing long delimiters in `CREATE`, as queries do. That leaves stored views and the other functions.

**Cost.** A view that used to answer by passing the cap may be suspended instead, as `lag` of that constant was.

**Test.** `a_long_constant_in_a_views_window_or_list_counts_for_each_row`. It was not run without the fix, but each of its shapes took the release before it to 490 MiB or more.
