# A product with a numeric parameter was described with a guessed scale

**Found by** an independent test of the clients, run by a model.

**How it showed.** JDBC's `getObject` threw for `price * ?` with 0.075, and gave 1000.00 for 1000.

**Cause.** A statement is first bound for a `numeric(12,2)`, and again for each value with other digits. Its description was that of the first plan, and the driver rescales by it.

**Fix.** Such a statement is also bound for numerics of any digits. A column whose type then differs is described without a scale, as PostgreSQL describes every computed one.
Doing that for all its columns would have taken the scale from a table's own.

**Cost.** Preparing a query with a numeric parameter and a numeric column binds it twice.

**Test.** The scaled products in `scripts/clients/jdbc/Checks.java`, which runs on PostgreSQL too.
