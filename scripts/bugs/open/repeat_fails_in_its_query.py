"""A write under a saved name succeeds and changes nothing, even if its statements would now fail.

Trigger: no fault. A named transaction divides by a stock, and then sets that to zero. It succeeds,
and is sent again, as after a lost answer. `--control` divides in the UPDATE.
Expected: success, as a repeat.
Comes: 22012 on every try, from the SELECT.
"""

import sys

import psycopg

from lab import Cluster

WRITE = "SELECT 10 / n FROM stock; UPDATE stock SET n = 0"
if "--control" in sys.argv:
    WRITE = "UPDATE stock SET n = 0 * (10 / n)"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 5)")
    db.execute(f"SET write_id = 'p:1'; {WRITE}")
    try:
        db.execute(f"SET write_id = 'p:1'; {WRITE}")
    except psycopg.Error as error:
        print(f"BUG: expected the repeat to succeed, got {error.sqlstate} {error}")
        sys.exit(1)
print("HOLDS: the repeat has succeeded")
