# `ORDER BY` and `LIMIT` were dropped from ordinary queries

**Found by** an independent test of clients and answers, run by a model, which read DataFusion's later fixes.

**How it showed.** Four ways, at any size and with no fault:

- A `LIMIT` over a subquery with a window and another order gave every row. A `DELETE` over it emptied the table.
- `SELECT count(*) n, site, rank() OVER (...) ... ORDER BY n DESC, site` ignored `site`.
- An outer `ORDER BY` ignored its later keys above a subquery's `ORDER BY ... LIMIT`.
- `ORDER BY` a moving `count(*)` was skipped.

**Cause.** DataFusion 55 reasons about orders. It took a moving count for growing, and kept a group key's "unique" at its column
number through a projection. It moved a sort below a merge with a limit, and forgot a limit while it moved one. Three earlier bugs of this kind had
each been patched by hiding some columns. The generated statements always order by every column, and never met these.

**Fix.** One rule (`query/src/plan/rules/forgetting.rs`): every sort, window and aggregate reads through an operator that reports no order,
constant or unique column, and that no sort is moved past. The patches for constant and equal keys, offsets and unions are gone.
Hiding each key in a copy was the other choice. It doubles the keys' memory, and stops no sort from moving.

**Cost.** Rows that are already in order are sorted again, as by an `ORDER BY` above a window of the same order. An aggregate
over sorted rows uses a hash table. Partitioned windows no longer copy their keys.

**Test.** `query_orders.slt`. Each of its statements about these gave another answer before.
