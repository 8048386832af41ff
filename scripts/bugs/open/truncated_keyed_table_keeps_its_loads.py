"""After `TRUNCATE`, `load` leaves a table with a generated key empty, and exits with 0.

Promise: docs/files.md: `TRUNCATE` makes a table forget its loads.
Cause: the file is loaded as into a stream, but a keyed table's records outlive its truncation.
Control: the tables have no key.
"""

import sys

from _change import CONTROL, count, load, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    key = "" if CONTROL else ", PRIMARY KEY (id, made)"
    path = cluster.folder / "a.csv"
    path.write_text("id,kw\n1,1\n2,2\n")
    db.execute(f"CREATE TABLE t (id int, kw int, made uuid DEFAULT gen_random_uuid(){key})")
    load(cluster, "t", path).check_returncode()
    db.execute("TRUNCATE t")
    load(cluster, "t", path).check_returncode()
    rows = count(db, "t")
verdict([f"expected 2 rows, got {rows}"] * (rows != 2), "the file is loaded again")
