# Five rare forms gave wrong rows or values

**Found by.** An independent test of SQL, run by a model.

**How it showed.** An `ASOF` join on a float repeated rows. A recursion from no rows skipped its second part. `GROUP BY` a random numeric showed one key. `jsonb_each` mixed two random documents. A subquery turned an outer -0 into 0.

**Cause.** In that order: a window compared the bits of 0 and -0; an empty round ended the query; the key was computed twice; so was the argument; and only text and plain values were known to show the sign.

**Fix.** The keys are canonical. The second part runs at least once. Such a key, and any random argument of a function in `FROM`, is a column first. Arrays, documents, aggregates and windows count as showing the sign.

**Not chosen.** Recalling views of format 4 for the sign of a zero. It would fence most subqueries that multiply by an outer float, whose values are equal either way.

**Cost.** More subqueries pass an outer float as text.

**Test.** `orders_draws_and_signs_match_postgres`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
