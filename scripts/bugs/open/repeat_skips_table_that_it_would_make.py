"""A name whose table was dropped is refused with 55000, or the text makes that table with its rows.

Trigger: a named text writes a row to a that fails the second time, and then creates c and writes
to it. Then c is dropped, and the text is sent again. In the control a's row does not fail.
Expected: an error, or the row in c.
Comes: success as a repeat, and there is no c.
"""

import sys

import psycopg

from lab import Cluster

ROW = "VALUES (1)" if "--control" in sys.argv else "SELECT 1 / (1 - count(*)) FROM a"
TEXT = f"SET write_id = 'p:1'; INSERT INTO a {ROW}; "
TEXT += "CREATE TABLE IF NOT EXISTS c (n int); INSERT INTO c VALUES (9)"


def run(db: psycopg.Connection, sql: str) -> object:
    try:
        cursor = db.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else "success"


with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE a (n int)")
    db.execute(TEXT)
    db.execute("DROP TABLE c")
    outcome = run(db, TEXT)
    db.execute("FLUSH")
    rows = run(db, "SELECT n FROM c")
if outcome == "success" and rows != [(9,)]:
    print(f"BUG: expected 55000 or a row, got {outcome}, and reading c gives {rows}")
    sys.exit(1)
print(f"HOLDS: {outcome}")
