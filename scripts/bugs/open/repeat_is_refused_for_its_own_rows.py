"""A write under a saved name succeeds and changes nothing, even if its statements would now fail.

Trigger: no fault. A named transaction counts by `UPDATE`, and inserts the key if it is absent. It
succeeds, and is sent again, as after a lost answer. Now the `UPDATE` finds the first try's row.
`--control` sends a plain `INSERT ... VALUES` after the `UPDATE`.
Expected: success, as a repeat.
Comes: 0A000 on every try, which tells the client that a saved write cannot be saved.
"""

import sys

import psycopg

from lab import Cluster

ROW = (
    "VALUES (7, 1)"
    if "--control" in sys.argv
    else "SELECT 7, 1 WHERE NOT EXISTS (SELECT 1 FROM k WHERE id = 7)"
)
WRITE = f"SET write_id = 'p:1'; UPDATE k SET n = n + 1 WHERE id = 7; INSERT INTO k {ROW}"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE k (id int PRIMARY KEY, n int)")
    db.execute(WRITE)
    try:
        db.execute(WRITE)
    except psycopg.Error as error:
        print(f"BUG: expected the repeat to succeed, got {error.sqlstate} {error}")
        sys.exit(1)
    assert db.execute("SELECT * FROM k").fetchall() == [(7, 1)]
print("HOLDS: the repeat succeeded and changed nothing")
