"""A table that is made from `coalesce` of a `varchar` compares with a `bpchar` as in PostgreSQL.

Trigger: no fault. CREATE TABLE AS of `coalesce(v, '')`, whose value ends in a blank, and a
parameter that is sent as `bpchar`. `--control` casts the column to `varchar`.
Expected: the row, as the column is a `varchar`, which loses its blanks.
Comes: no row, as the column is a `text`.
"""

import sys

from lab import Cluster

BPCHAR = 1042

cast = "::varchar" if "--control" in sys.argv else ""
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (v varchar(5))")
    db.execute("INSERT INTO t VALUES ('b ')")
    db.execute("FLUSH")
    db.execute(f"CREATE TABLE made AS SELECT coalesce(v, ''){cast} AS v FROM t")
    db.execute("FLUSH")
    result = db.pgconn.exec_params(b"SELECT count(*) FROM made WHERE v = $1", [b"b"], [BPCHAR])
    count = int(result.get_value(0, 0))

if count != 1:
    print(f"BUG: expected 1 row, got {count}")
    sys.exit(1)
print("HOLDS: the row matches")
