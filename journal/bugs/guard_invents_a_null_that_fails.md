# A subquery's guard made a NULL that failed

**Found by.** An independent test of the fixes to SQL and clients, run by a model.

**How it showed.** `flat IS NOT NULL OR EXISTS (... concat(m.year, '-01-01')::date)` failed on clean data, in queries
and views. So did forms with `greatest` and `IS NOT DISTINCT FROM`. 8ad98c4 answered them all.

**Cause.** [An earlier fix](guarded_row_still_fails.md) runs the subquery with NULL for the outer columns of a row that
is decided. That is harmless only if the NULL stays one.

**Fix.** A column is replaced only if every use passes its NULL on, so that it only takes rows away or gives a value
that nothing computes with. Any other column keeps its value.

**Cost.** Such a column had no guard, until [a later fix](guard_misses_lenient_subquery.md) replaced this rule.

**Test.** The statements on `meters` in `query_guards.slt`. Their answers were worked out by a model, and not taken from
PostgreSQL.
