"""A rerun of an interrupted `restore --table` saves rows twice if the regions were split meanwhile.

Promise: a rerun finishes an interrupted restore, and no row is saved twice; names still hold.
Trigger: the command is killed part way, the cluster gets more regions, and the command is run again.
Right: the new table has exactly the backup's rows.
Control: no split.
"""

import sys
import time

from _keep import CONTROL, ask, begin, run, tool, until, verdict

from lab import Cluster

ROWS = 3_000_000

with Cluster(sys.argv[1]) as cluster:
    db, place = cluster.connect(), cluster.folder / "place"
    run(db, "CREATE TABLE readings (id bigint, site int, note text) WITH (shard_by = 'site')")
    for start in range(0, ROWS, 250_000):
        run(
            db,
            f"INSERT INTO readings SELECT g, g % 1000, md5(g::text) FROM generate_series({start + 1}, {start + 250_000}) g",
        )
    tool(cluster, "backup", place)
    words = ["restore", place, "--table", "readings", "--as", "copy"]
    first = begin(cluster, *words, "--jobs", "1")
    try:
        run(db, "SET read_fenced = on")
        until(lambda: ask(db, "SELECT count(*) > 0 FROM copy") == "t", pause=0.005)
    finally:
        first.kill()
        first.wait()
    time.sleep(2)
    assert ask(db, "SELECT count(*) FROM system.fences") == "1", "the kill came too late"
    print("interrupted with", ask(db, "SELECT count(*) FROM copy"), "rows")
    run(db, "RESET read_fenced")
    if not CONTROL:
        run(db, "ALTER SYSTEM SET regions = 24")
    tool(cluster, *words)
    expected, got = (ask(db, f"SELECT count(*), sum(id) FROM {it}") for it in ("readings", "copy"))
verdict(
    got != expected and f"the restore succeeded; expected count and sum {expected}, got {got}",
    f"the copy has {got}",
)
