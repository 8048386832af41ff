# A long series lost its order above a window

**Found by.** An independent test of fixes to SQL, run by a model.

**How it showed.** With 1,025 to 20,000 rows, a window without keys and a correlated subquery above it, a `LIMIT` took other rows than the first.

**Cause.** Only short series were numbered below a window, so that a limit would spare the later rows of a long one.

**Fix.** Every series whose order the manual promises is numbered there (`sql/src/bind/select.rs`).

**Cost.** The filter and the window's arguments are computed for all of up to 20,000 rows, not only for the first 8,192. An error in them [shows in spite of a `LIMIT`](rare_sql_is_refused.md). That is milder than other rows.

**Test.** The end of `listed_order.slt`.
