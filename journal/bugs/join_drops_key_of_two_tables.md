# An inner join lost a condition

**Found by** an independent test of clients and answers, run by a model.

**How it showed.** `a CROSS JOIN b JOIN c ON c.x = a.x AND c.y = a.y + b.y` gave 144 rows for 6, and a `DELETE` over it emptied the table.

**Cause.** DataFusion's `EliminateCrossJoin` collects all keys, joins `a` to `c` first, and never puts back a key that no new join can use.

**Fix.** The rule is skipped for a plan in which one side of a key reads other than one column. Tidemark's own ordering of joins turns such
a key into a filter. The rule stays for other plans, since it finds keys within an `OR`, and orders over 20 tables.

**Cost.** Such a plan with over 20 tables is joined as it was written.

**Test.** Two statements of `query_orders.slt`, which gave 18 for 2 and 1,080 for 120.
