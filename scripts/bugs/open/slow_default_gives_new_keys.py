"""A file that leaves its key to `current_date` is saved again on another day.

Promise: docs/files.md: run `tidemark load readings *.csv` as often as you like.
Cause: a default counts as constant if it is the same in two epochs.
Control: the default is a constant.
"""

import sys

from _change import CONTROL, count, load, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    day = "'2027-01-05'" if CONTROL else "current_date"
    db.execute(f"CREATE TABLE t (id int, day date DEFAULT {day}, PRIMARY KEY (id, day))")
    path = cluster.folder / "a.csv"
    path.write_text("id\n1\n2\n")
    # These never have the same date.
    for zone in ("-11:00", "+14:00"):
        load(cluster, "t", path, f"--time-zone={zone}").check_returncode()
    rows = count(db, "t")
verdict([f"expected 2 rows, got {rows}"] * (rows != 2), "the file is saved once")
