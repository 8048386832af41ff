"""A write under a saved name succeeds and changes nothing.

Trigger: no fault. A text has a CREATE TABLE AS, and then a named write that does not read that
table. The table is dropped, and the text is sent again. In the control the table has no query.
Expected: success, as a repeat, and one row.
Comes: 55000, with the advice to take another name, which would double the row.
"""

import sys

import psycopg

from lab import Cluster

SHAPE = "(n int)" if "--control" in sys.argv else "AS SELECT 1 AS n"
TEXT = f"CREATE TABLE scratch {SHAPE}; SET write_id = 'p:1'; INSERT INTO readings VALUES (1)"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE readings (n int)")
    db.execute(TEXT)
    db.execute("DROP TABLE scratch")
    try:
        db.execute(TEXT)
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        print(f"BUG: expected the repeat to succeed, got {error.sqlstate} {error}")
        sys.exit(1)
    db.execute("FLUSH")
    assert db.execute("TABLE readings").fetchall() == [(1,)]
print("HOLDS: the repeat has succeeded")
