"""`restore --table` puts the backup's rows over writes that were confirmed while it ran.

Promise: the last write wins, and no upsert is lost; inserts into a fenced table go on.
Trigger: a keyed table is dropped by mistake and restored under its name, while its writer keeps retrying.
Right: each upsert is refused, or is in the table afterwards.
Control: the writer begins after the restore.
"""

import sys

from _keep import CONTROL, ask, begin, run, tool, verdict

from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    db, place = cluster.connect(), cluster.folder / "place"
    run(
        db,
        "CREATE TABLE meters (id int PRIMARY KEY, tariff text)",
        "INSERT INTO meters SELECT g, 'old' FROM generate_series(1, 900000) g",
    )
    tool(cluster, "backup", place)
    run(db, "DROP TABLE meters")
    restore, confirmed = begin(cluster, "restore", place, "--table", "meters"), 0
    try:
        if CONTROL:
            restore.wait(120)
        for _ in range(500_000):
            keys = f"generate_series({confirmed + 1}, {confirmed + 100})"
            confirmed += (
                0 if ask(db, f"INSERT INTO meters SELECT g * 100, 'new' FROM {keys} g") else 100
            )
            if confirmed == 2000:
                break
        print(restore.communicate(timeout=120)[0].splitlines()[-1])
        assert restore.returncode == 0 and confirmed
    finally:
        restore.kill()
    kept = int(ask(db, "SELECT count(*) FROM meters WHERE tariff = 'new'"))
verdict(
    kept != confirmed
    and f"expected {confirmed} confirmed upserts, got {kept}; the others have the backup's value again",
    f"all {kept} upserts stayed",
)
