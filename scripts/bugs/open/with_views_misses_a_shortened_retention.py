"""restore --table --with-views takes a view's history unasked if its other table's retention was shortened.

Promise: a view keeps what expired rows gave it, and --with-views needs --forget-expired to give that up.
Trigger: a view joins a stream to a keyed table. After a backup, the stream gets a shorter retention.
The keyed table is dropped by mistake, and restored with its views.
Right: the command asks for --forget-expired, or the total is 101, as in the backup and before the drop.
Control: the retention is shortened before the backup, and the command asks.
Cause: history is judged by the backup's retentions (crates/node/src/backup/one_table.rs:41), though the
view is filled from the cluster's own stream.
"""

import sys

from lab import Cluster

SHORTEN = "ALTER TABLE readings SET (retention = '7 days')"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute(
        "CREATE TABLE readings (site int, ts timestamptz, kw int) WITH (time_column = 'ts', retention = '1 year')"
    )
    db.execute("CREATE TABLE sites (site int PRIMARY KEY)")
    db.execute(
        "CREATE MATERIALIZED VIEW total AS SELECT sum(kw) FROM readings JOIN sites USING (site)"
    )
    db.execute("INSERT INTO sites VALUES (1)")
    db.execute("INSERT INTO readings VALUES (1, now() - interval '30 days', 100), (1, now(), 1)")
    if "--control" in sys.argv:
        db.execute(SHORTEN)
    place = cluster.folder / "backup"
    assert cluster.command("backup", place).returncode == 0
    db.execute(SHORTEN)
    assert db.execute("SELECT * FROM total").fetchone() == (101,)
    db.execute("DROP TABLE sites CASCADE")
    done = cluster.command("restore", place, "--table", "sites", "--with-views")
    if done.returncode:
        assert "--forget-expired" in done.stderr, done.stderr
    elif (found := db.execute("SELECT * FROM total").fetchone()[0]) != 101:
        print(f"BUG: expected a refusal or 101, but the command exits 0 and the total is {found}")
        sys.exit(1)
print("HOLDS: no history was given up unasked")
