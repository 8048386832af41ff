"""What a text creates before its name, outside a block, is made even in a repeat.

Trigger: a text fills a staging table with CREATE TABLE AS, sets a name, creates a table, and then
reads the staging table or has a BEGIN. The staging table is dropped, and the text is sent again.
In the control the named CREATE TABLE has IF NOT EXISTS, so that no error is excused.
Expected: success, and the staging table with its row.
Comes: 42P01 at every try if the text reads the table. With BEGIN, success and no staging table.
"""

import sys

import psycopg

from lab import Cluster

OPTION = "IF NOT EXISTS" if "--control" in sys.argv else ""
ENDS = {
    "read": "INSERT INTO kept_read SELECT n FROM stage",
    "block": "BEGIN; INSERT INTO kept_block VALUES (3); COMMIT",
}


def run(db: psycopg.Connection, sql: str) -> object:
    try:
        cursor = db.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else "success"


got = {}
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect(1) as db:
    for kind, end in ENDS.items():
        text = f"CREATE TABLE stage AS SELECT 3 AS n; SET write_id = '{kind}:1'; "
        text += f"CREATE TABLE {OPTION} kept_{kind} (n int); {end}"
        db.execute(text)
        db.execute("DROP TABLE stage")
        outcome = run(db, text)
        db.execute("FLUSH")
        got[kind] = (outcome, run(db, "SELECT n FROM stage"))
        assert run(db, f"SELECT n FROM kept_{kind}") == [(3,)]
        db.execute("RESET write_id; DROP TABLE IF EXISTS stage")
if any(it != ("success", [(3,)]) for it in got.values()):
    print(f"BUG: expected success and the staging table's row, got {got}")
    sys.exit(1)
print("HOLDS: both repeats made the staging table")
