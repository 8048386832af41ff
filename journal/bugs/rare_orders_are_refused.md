# A few valid queries are refused for their plans

**Found by.** Generated statements, four times in about 108,000.

**How it showed.** Each gave `0A000`, and none a wrong answer:

- `DISTINCT` over a limited `CUBE` whose order has constants (seed 10284, and [a script](../../scripts/bugs/open/rare_orders_are_refused.py));
- `WITH TIES` over two columns of different types that a filter equates (10798);
- an aggregate with nothing left to compute, under grouping sets (10788);
- a correlated subquery that was taken to call `random()` (10074).

**Cause.** In the first two, DataFusion drops keys from a sort and later misses them. The other two were not traced.

**Not fixed.** No attempt was made. The seeds are those of 8300e2f's grammar, and two attempts at shorter forms of the second and
the last did not fail.
