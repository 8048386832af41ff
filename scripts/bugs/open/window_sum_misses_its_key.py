"""Accepted SQL means what it does in PostgreSQL.

Trigger: no fault. A window adds up a key of the query, which picks between decimals of two scales.
`--control` gives them one scale.
Expected: 3.00 for each group.
Comes: 42803, as if the key were none.
"""

import sys

import psycopg

from lab import Cluster

KEY = "coalesce(kw, 0.00)" if "--control" in sys.argv else "coalesce(kw, 0)"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (kw numeric(6, 2)); INSERT INTO r VALUES (3), (NULL)")
    try:
        found = str(db.execute(f"SELECT sum({KEY}) OVER ()::text FROM r GROUP BY {KEY}").fetchall())
    except psycopg.Error as error:
        found = f"{error.sqlstate} {error}"
if found != "[('3.00',), ('3.00',)]":
    print(f"BUG: expected 3.00 twice, got {found}")
    sys.exit(1)
print("HOLDS: the window adds up the key")
