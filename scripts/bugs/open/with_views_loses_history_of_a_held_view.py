"""restore --table --with-views takes a view's history unasked if the backup was taken during a hold.

Promise: a view keeps what expired rows gave it, and --with-views needs --forget-expired to give that up.
Trigger: a view with a retention, or a keyed table with one, feeds a total that is kept for good. Another
of its readers is suspended when the backup is taken. Its first rows pass their retention, and the
table is then dropped and restored with its views.
Right: the command asks for --forget-expired, or the totals are 101, as in the backup.
Control: no view is suspended, and the command asks.
Cause: `expired` counts by the stopped clock (crates/meta/src/expiring.rs:30), so `begin_table` sees no
history (crates/node/src/backup/one_table.rs:41). But the copies are filled under running clocks.
"""

import sys
import time

from lab import Cluster

HOUR = "WITH (time_column = 'ts', retention = '1 hour')"
SOURCES = {"readings": "minutes", "reads": "reads"}
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE readings (ts timestamptz, kw int)")
    db.execute(
        f"CREATE MATERIALIZED VIEW minutes {HOUR} AS SELECT ts, sum(kw) AS kw FROM readings GROUP BY ts"
    )
    db.execute(f"CREATE TABLE reads (ts timestamptz PRIMARY KEY, kw int) {HOUR}")
    for table, source in SOURCES.items():
        db.execute(f"CREATE MATERIALIZED VIEW {table}_total AS SELECT sum(kw) FROM {source}")
        db.execute(f"CREATE MATERIALIZED VIEW {table}_other AS SELECT count(*) FROM {source}")
        db.execute(f"INSERT INTO {table} VALUES (now() - interval '3590 seconds', 100), (now(), 1)")
        db.execute("FLUSH")
        if "--control" not in sys.argv:
            db.execute(f"ALTER MATERIALIZED VIEW {table}_other SUSPEND")

    def total(table: str) -> int:
        return db.execute(f"SELECT * FROM {table}_total").fetchone()[0]

    place = cluster.folder / "backup"
    assert cluster.command("backup", place).returncode == 0
    time.sleep(12)
    for table in SOURCES:
        assert total(table) == 101
        db.execute(f"DROP TABLE {table} CASCADE")
        done = cluster.command("restore", place, "--table", table, "--with-views")
        if done.returncode:
            assert "--forget-expired" in done.stderr, done.stderr
        elif (found := total(table)) != 101:
            wrong.append(f"{table}_total is {found}")
if wrong:
    print(f"BUG: expected a refusal or 101, but the command exits 0 and {' and '.join(wrong)}")
    sys.exit(1)
print("HOLDS: no history was given up unasked")
