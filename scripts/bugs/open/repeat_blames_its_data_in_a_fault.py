"""A write under a saved name succeeds on any node, or gets an error that has it sent again.

Trigger: a named COPY is saved, and its table gains a column. It is sent again to a node that has
just been cut off. `--control` cuts nothing.
Expected: success as a repeat, or 40001, 40003 or 57P03.
Comes: 22P04, which blames the data, so a producer takes a saved batch for a bad one.
"""

import sys

import psycopg

from lab import Cluster


def send(db: psycopg.Connection) -> str:
    db.execute("SET write_id = 'p:1'")
    try:
        with db.cursor().copy("COPY a FROM STDIN") as data:
            data.write("1\n")
    except psycopg.Error as error:
        return str(error.sqlstate)
    return "success"


with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE a (n int)")
    assert send(db) == "success"
    db.execute("ALTER TABLE a ADD COLUMN more int")
    if "--control" not in sys.argv:
        cluster.split(1)
    outcome = send(db)
if outcome not in ("success", "40001", "40003", "57P03"):
    print(f"BUG: expected success or an error that has it sent again, got {outcome}")
    sys.exit(1)
print(f"HOLDS: {outcome}")
