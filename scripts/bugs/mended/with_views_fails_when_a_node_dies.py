"""`restore --table --with-views` leaves views out if one node of three dies while they are backfilled.

Promise: the loss of one node loses nothing; a rerun finishes an interrupted restore.
Trigger: each node in turn is killed while the first view is backfilled. One of them is serving the command.
Right: the command, or else its rerun, succeeds, and both views exist.
Control: no node is killed.
"""

import sys

from _keep import CONTROL, ask, begin, run, tool, until, verdict

from lab import Cluster

wrong = []
with Cluster(sys.argv[1]) as cluster:
    db, place = cluster.connect(), cluster.folder / "place"
    run(
        db,
        "CREATE TABLE readings (id bigint, site int) WITH (shard_by = 'site')",
        "INSERT INTO readings SELECT g, g % 1000 FROM generate_series(1, 2000000) g",
        "CREATE MATERIALIZED VIEW by_site AS SELECT site, count(DISTINCT id) FROM readings GROUP BY 1",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(count) FROM by_site",
    )
    tool(cluster, "backup", place)
    words = ["restore", place, "--table", "readings", "--with-views"]
    for n in cluster.nodes:
        db = cluster.connect(n % 3 + 1)
        run(db, "DROP TABLE readings CASCADE")
        restore = begin(cluster, *words)
        try:
            until(lambda: ask(db, "SELECT count(*) FROM system.views") != "0", pause=0.005)
            cluster.kill(*[n] * (not CONTROL))
            said = restore.communicate(timeout=100)[0]
        finally:
            restore.kill()
        if (restore.returncode and tool(cluster, *words, must=False).returncode) or ask(
            db, "SELECT * FROM total"
        ) != "2000000":
            wrong.append(f"without node {n} it said {said.splitlines()[-2:]}")
        if not CONTROL:
            cluster.start(n)
            cluster.wait_whole()
verdict(wrong and "expected both views; " + "; ".join(wrong), "both views came back each time")
