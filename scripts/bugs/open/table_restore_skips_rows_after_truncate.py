"""A rerun of `restore --table` reports all rows and lifts the fence, though rows are missing.

Promise: it cannot be read until it has all its rows, and a rerun finishes an interrupted one.
Trigger: the command is killed. The table's error says to "correct or reload it", so the operator
truncates the half-filled table and runs the command again.
Right: the TRUNCATE or the rerun is refused, or the table has all the backup's rows.
Control: no TRUNCATE.
"""

import sys
import time

from _keep import CONTROL, ask, begin, run, tool, until, verdict

from lab import Cluster

ROWS = 2_000_000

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
    run(db, "RESET read_fenced")
    said = ask(db, "SELECT count(*) FROM copy")
    assert "55000" in said, "the kill came too late"
    print(said, "" if CONTROL else ask(db, "TRUNCATE copy"))
    done = tool(cluster, *words, must=False)
    got = ask(db, "SELECT count(*) FROM copy")
is_right = got == str(ROWS) or (done.returncode and "55000" in got)
verdict(
    not is_right and f"the rerun exited {done.returncode}; expected {ROWS} rows, got {got}",
    f"the table gives {got}",
)
