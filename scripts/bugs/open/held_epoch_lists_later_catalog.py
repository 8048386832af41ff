"""`REPEATABLE READ` holds its first read's epoch, for its tables and their rows (R4, T1).

Trigger: no fault. A transaction lists the tables in `pg_catalog`, as psql and the drivers do.
Another connection then moves the rows of `old` into `new`, and drops `old`, in one block. The
transaction lists the tables again. `--control` asks `information_schema` instead.
Expected: the same list twice, as in PostgreSQL. `old` can still be read, and `new` cannot.
Comes: the second list is of the current epoch. It lacks `old`, and has `new`.
"""

import sys

from lab import Cluster

LIST = "SELECT relname FROM pg_class WHERE relkind = 'r' AND relname IN ('old', 'new', 'other')"
if "--control" in sys.argv:
    LIST = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db, cluster.connect() as other:
    db.execute("CREATE TABLE other (i int); CREATE TABLE old (i int); INSERT INTO old VALUES (1)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    db.execute("SELECT * FROM other")
    first = sorted(name for (name,) in db.execute(LIST))
    other.execute("BEGIN; CREATE TABLE new AS SELECT * FROM old; DROP TABLE old; COMMIT")
    second = sorted(name for (name,) in db.execute(LIST))
    assert db.execute("SELECT * FROM old").fetchall() == [(1,)]
if first != second:
    print(f"BUG: expected {first} twice in one REPEATABLE READ transaction, got {second}")
    sys.exit(1)
print(f"HOLDS: both lists are {first}")
