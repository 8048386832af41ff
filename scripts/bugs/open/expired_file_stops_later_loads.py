"""Once a loaded row of a keyed table has expired, `load` refuses its file, and so loads no new row.

Promise: `load readings *.csv` can be run as often as one likes, and adds the new files and the new rows
of those that have grown.
Trigger: the keyed table has a retention, and a row that an earlier run loaded has passed it.
Right: the new file's row is saved.
Control: the retention is an hour, so nothing expires.
Cause: a keyed table gets every file whole, and the check refuses an expired row before the ledger is asked
(crates/tidemark/src/files/load.rs:98, crates/ingest/src/rows.rs:108).
"""

import subprocess
import sys
import time
from datetime import UTC, datetime

from lab import Cluster

CONTROL = "--control" in sys.argv
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute(
        "CREATE TABLE readings (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
        f"WITH (time_column = 'ts', retention = '{3600 if CONTROL else 15} seconds')"
    )
    files = []
    for meter in (1, 2):
        time.sleep(17 if files else 0)
        db.execute("FLUSH")
        files.append(cluster.folder / f"day{meter}.csv")
        files[-1].write_text(f"meter,ts\n{meter},{datetime.now(UTC)}\n")
        argv = [cluster.binary, "load", "readings", *files, "--connect", cluster.url()]
        subprocess.run(argv, check=meter == 1)
    if not db.execute("SELECT * FROM readings WHERE meter = 2").fetchall():
        wrong.append("expected the new file's row, but the old file has stopped the command")
if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: the new file's row is saved")
