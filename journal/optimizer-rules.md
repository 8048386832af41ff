# Only listed optimizer rules run

Queries used to run all of DataFusion's rules, less those that had been caught giving a wrong answer. Generated
statements found about one more in 12,000, and an independent test found four in an hour. The rules assume
DataFusion's own NULLs, zeros and volatility, and a new release may add more.

Now `query/src/plan/rules.rs` lists the rules that run. They move filters, limits and projections, find the keys of
joins, and drop operators that do nothing.

| left out | why |
|---|---|
| The simplifier | It [repeats conditions](bugs/case_draws_random_twice.md), [loses NULLs](bugs/xor_with_itself_loses_null.md) and [tells zeros apart](bugs/or_of_floats_misses_minus_zero.md). |
| Common subexpressions | It takes two kinds of time for one, and needed a guard for stacked windows. |
| Limits below windows | [It cuts their input too soon](bugs/limit_over_two_windows.md). |
| Reasoning about orders | [It drops sorts and limits](bugs/sorts_and_limits_are_dropped.md). It cannot be left out, so it is given nothing to reason from. |
| The others | Nothing here needs them. |

`query/src/plan/simplify.rs` replaces the simplifier with what pruning and joins need: it folds constants, moves NOT
inwards, takes common terms out of an OR, and compares dates as dates. Views have always run without more.

Two rules stay although they only save work. Turning an outer join into an inner one lets a filter prune the padded
side. Turning `count(DISTINCT ...)` into groups lets it spill.

**Cost.** An expression that is written twice is computed twice, and a long OR of equalities is not a list. This was
not timed. All 22 TPC-H queries give their right answers.
