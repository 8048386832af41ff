"""Old rows go cold again after a restore of 0.3.0's backup (BINARY_0_3), which lists no file's age.

Promise: old rows go cold, and then take no room on the nodes. A restored cluster uses a store that
is set before the restore (docs/cold.md).
Trigger: the stream's second backup has one recent row.
Right: all old rows go cold again.
Control: that row is old too.
"""

import os
import sys

from _change import until
from _keep import CONTROL, ask, run, tool, verdict

from lab import Cluster

INIT, ROWS = ("--regions", "1", "--partitions", "1"), 300_000
COLD = "SELECT coalesce(sum(row_count), 0) FROM system.cold_objects"
with (
    Cluster(os.environ["BINARY_0_3"], nodes=1, init=INIT) as old,
    Cluster(sys.argv[1], nodes=1, init=INIT) as new,
):
    for cluster in (old, new):
        run(cluster.connect(), f"ALTER SYSTEM SET cold_store = 'file://{cluster.folder}/cold'")
    run(
        db := old.connect(),
        "ALTER SYSTEM SET epoch_history = '1s'",
        # The shortest `cold_after` says how often regions flush.
        "CREATE TABLE quick (ts date) WITH (time_column = 'ts', cold_after = '1 second')",
        "CREATE TABLE readings (ts timestamptz, kw float8)"
        " WITH (time_column = 'ts', cold_after = '7 days')",
        "INSERT INTO readings SELECT now() - interval '1 month', random()"
        f" FROM generate_series(1, {ROWS})",
    )
    assert until(lambda: int(ask(db, COLD)) == ROWS)
    tool(old, "backup", place := old.folder / "backup")
    run(db, f"INSERT INTO readings VALUES (now() - interval '{8 * CONTROL} days', 1)")
    tool(old, "backup", place)
    tool(new, "restore", place)
    db = new.connect()
    is_cold = until(lambda: int(ask(db, COLD)) >= ROWS)
    found = f"{ask(db, COLD)} of {ROWS} old rows are cold again"
verdict(not is_cold and f"only {found}", found)
