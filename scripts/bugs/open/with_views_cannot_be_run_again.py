"""An interrupted `restore --table --with-views` cannot be run again once it has reached the views.

Promise: "If the command is interrupted, run it again".
Trigger: the nodes are killed and restarted while the first view is being backfilled, and the command with them.
Right: the rerun succeeds, and both views exist.
Control: the same kill comes earlier, while the rows are being loaded.
"""

import sys

from _keep import CONTROL, ask, begin, run, tool, until, verdict

from lab import Cluster

ROWS = 4_000_000

with Cluster(sys.argv[1], nodes=1) as cluster:
    db, place = cluster.connect(), cluster.folder / "place"
    run(db, "CREATE TABLE readings (id bigint, site int) WITH (shard_by = 'site')")
    for start in range(0, ROWS, 500_000):
        run(
            db,
            f"INSERT INTO readings SELECT g, g % 1000 FROM generate_series({start + 1}, {start + 500_000}) g",
        )
    run(
        db,
        "CREATE MATERIALIZED VIEW by_site AS SELECT site, count(DISTINCT id % 999983) FROM readings GROUP BY 1",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(count) FROM by_site",
    )
    expected = ask(db, "SELECT * FROM total")
    tool(cluster, "backup", place)
    run(db, "DROP TABLE readings CASCADE")
    words = ["restore", place, "--table", "readings", "--with-views"]
    first = begin(cluster, *words, "--jobs", "1")
    try:
        sign = "system.fences" if CONTROL else "system.views"
        until(lambda: ask(db, f"SELECT count(*) FROM {sign}") == "1", pause=0.01)
        cluster.kill(1)
    finally:
        first.kill()
        first.wait()
    cluster.start(1)
    cluster.wait_whole()
    done = tool(cluster, *words, must=False)
    db = cluster.connect()
    until(lambda: "being filled" not in ask(db, "SELECT count(*) FROM by_site"))
    got = ask(db, "SELECT * FROM total")
bug = (
    (done.returncode or got != expected)
    and f"expected the rerun to finish, and total to be {expected}; it said {done.stderr.strip()!r}, and total gives {got}"
)
verdict(bug, "the rerun made the table and both views")
