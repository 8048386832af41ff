"""After `--again`, a row with half a key stays for good.

Promise: docs/files.md: if a line was half-written, the next load replaces that row.
Control: the second load has no `--again`.
"""

import sys

from _change import CONTROL, load, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t (kw int, id int PRIMARY KEY)")
    path, text = cluster.folder / "a.csv", "kw,id\n1,100\n2,101\n3,10"
    path.write_text(text)
    load(cluster, "t", path).check_returncode()
    load(cluster, "t", path, *["--again"] * (not CONTROL)).check_returncode()
    path.write_text(text + "2\n")
    load(cluster, "t", path).check_returncode()
    db.execute("FLUSH")
    ids = [row[0] for row in db.execute("SELECT id FROM t ORDER BY id")]
verdict([f"expected ids 100 to 102, got {ids}"] * (ids != [100, 101, 102]), "it was put right")
