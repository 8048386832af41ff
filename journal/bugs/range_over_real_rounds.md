# RANGE over a real rounded its bound

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** The reals 0.1 and 1.1 were within 1 of each other, in queries and views. In PostgreSQL they are
not.

**Cause.** The offset took the key's type. PostgreSQL measures in double precision.

**Fix.** The binder casts such a key to double precision.

**Cost.** A view stores the wider key too.

**Test.** `query_ranges.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
