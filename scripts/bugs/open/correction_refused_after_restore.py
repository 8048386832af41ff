"""A restored cluster behaves as its source did.

Trigger: a view has max(kw) over a stream with one expired row. After a backup and a restore, a
wrong reading that is the maximum is deleted. The control deletes it in the source.

Expected: the DELETE works, and the view gives 7, as in the source.
Comes: 55000, for good, since a backup has no summary of expired rows. Only giving up the view's
history mends it.
"""

import sys

import psycopg

from lab import Cluster

binary, is_control = sys.argv[1], "--control" in sys.argv

with (
    Cluster(binary, nodes=1, memory="256MiB") as source,
    Cluster(binary, nodes=1, memory="256MiB") as target,
):
    db, place = source.connect(), source.folder / "backup"
    db.execute(
        "CREATE TABLE readings (ts timestamptz, kw int) WITH (time_column = 'ts', retention = '1 day')"
    )
    db.execute("CREATE MATERIALIZED VIEW peak AS SELECT max(kw) FROM readings")
    db.execute(
        "INSERT INTO readings VALUES (now() - interval '2 days', 5), (now(), 7), (now(), 9999)"
    )
    assert source.command("backup", place).returncode == 0
    assert target.command("restore", place).returncode == 0
    db = (source if is_control else target).connect()
    try:
        db.execute("DELETE FROM readings WHERE kw = 9999")
        got = db.execute("SELECT * FROM peak").fetchone()[0]
    except psycopg.Error as error:
        got = f"{error.sqlstate} {error}"

if got != 7:
    print(f"BUG: expected a maximum of 7 after the DELETE, got {got}")
    sys.exit(1)
print("HOLDS: the maximum is 7")
