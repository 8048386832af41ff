"""A loaded file with no last line end stops later ones, once it has expired and is fetched anew.

Promise: docs/files.md: run `tidemark load readings *.csv` as often as you like.
Control: the old file's last line has its end.
"""

import os
import sys
import time
from datetime import UTC, datetime, timedelta

from _change import CONTROL, count, load, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    db.execute(
        "CREATE TABLE t (at timestamptz NOT NULL, kw int) "
        "WITH (time_column = 'at', retention = '1 hour')"
    )
    old, new, now = cluster.folder / "a.csv", cluster.folder / "b.csv", datetime.now(UTC)
    text = f"at,kw\n{now - timedelta(seconds=3592)},1" + "\n" * CONTROL
    old.write_text(text)
    # So the first load passes even if the row expires before it.
    os.utime(old, (0, 0))
    load(cluster, "t", old).check_returncode()
    time.sleep(10)
    old.write_text(text)
    new.write_text(f"at,kw\n{now},2\n")
    said = load(cluster, "t", old, new).stderr.strip()
    rows = count(db, "t")
verdict([f"the new file is not loaded: {said}"] * (rows != 1), "the new file is loaded")
