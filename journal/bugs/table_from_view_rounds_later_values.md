# A table made from a view rounded later values

**Found by.** An independent test of clients, run by a model.

**How it showed.** After `CREATE TABLE AS SELECT * FROM totals`, 2.6 was saved as 3. `price::numeric` kept the
scale of `price`, and a cast anywhere in the statement declared the scale of every column of that type.

**Cause.** The scale of any scanned column counted as declared, and casts were remembered by their type alone.

**Fix.** Each item of a select list says by its syntax whether it declares a scale. A view's columns declare
none.

**Cost.** A view's column that only repeats a `numeric(p,s)` becomes plain `numeric` in the new table, where
PostgreSQL keeps the scale. That keeps more digits, never fewer. Knowing better would take binding the view's
query for each statement that reads it.

**Test.** `query_binding.slt`, whose answers come from PostgreSQL 15. All three of its tables round on the old
binary.
