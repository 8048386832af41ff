"""Promise: a rerun finishes an interrupted `restore --table`, and saves no row twice.

Trigger: that command is killed. A backup of the cluster is then restored into a new one, where the command is run again.
Right: the new table has exactly the first backup's rows, or the command is refused and the table stays fenced.
Control: it is run again in the first cluster.
"""

import contextlib
import sys
import time

from _keep import CONTROL, ask, begin, run, tool, until, verdict

import lab

with (
    lab.Cluster(sys.argv[1], nodes=1) as old,
    contextlib.nullcontext(old) if CONTROL else lab.Cluster(sys.argv[1], nodes=1) as new,
):
    db, monday, tuesday = old.connect(), old.folder / "monday", old.folder / "tuesday"
    run(db, "CREATE TABLE readings (id bigint, site int, note text) WITH (shard_by = 'site')")
    for start in range(0, 1_500_000, 250_000):
        run(
            db,
            f"INSERT INTO readings SELECT g, g % 1000, md5(g::text) FROM generate_series({start + 1}, {start + 250_000}) g",
        )
    tool(old, "backup", monday)
    words = ["restore", monday, "--table", "readings", "--as", "copy"]
    first = begin(old, *words, "--jobs", "1")
    try:
        run(db, "SET read_fenced = on")
        until(lambda: ask(db, "SELECT count(*) > 0 FROM copy") == "t", pause=0.005)
    finally:
        first.kill()
        first.wait()
    time.sleep(2)
    assert ask(db, "SELECT count(*) FROM system.fences") == "1", "the kill came too late"
    if not CONTROL:
        tool(old, "backup", tuesday)
        tool(new, "restore", tuesday)
    is_refused = tool(new, *words, must=False).returncode
    right, got = (ask(new.connect(), f"SELECT count(*) FROM {it}") for it in ("readings", "copy"))

verdict(
    got != right
    and not (is_refused and "55000" in got)
    and f"the backup has {right} rows, and the restored table {got}",
    f"the copy has {got}",
)
