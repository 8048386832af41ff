# A real matched no item of a list of decimals

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** `volts IN (229.9, 230.1)` matched nothing, and `DELETE ... NOT IN` removed those rows. Views were
wrong too.

**Cause.** The list took the type of an operator, which for `real` and `numeric` is double. PostgreSQL gives two or
more constants the type that they have in common with the value, which is `real`.

**Fix.** They take that type first, and so do an array's elements among themselves. A float column among the items no
longer makes the exact ones compare as doubles.

**Cost.** Views with such a list get another graph when they are filled anew.

**Test.** `query_corners.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
