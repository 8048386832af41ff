"""Half a key still loses a row for good, if `current_date` fills the rest of the key.

Promise: docs/files.md: a line that ends in its key and would replace another row is refused.
Control: the default is a constant.
"""

import sys

from _change import CONTROL, load, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    day = "'2027-01-05'" if CONTROL else "current_date"
    db.execute(f"CREATE TABLE t (kw int, id int, day date DEFAULT {day}, PRIMARY KEY (id, day))")
    db.execute("INSERT INTO t (kw, id) VALUES (9, 10)")
    path = cluster.folder / "a.csv"
    for rest in ("", "2\n"):
        path.write_text("kw,id\n1,100\n3,10" + rest)
        load(cluster, "t", path)
    db.execute("FLUSH")
    ids = [row[0] for row in db.execute("SELECT id FROM t ORDER BY id")]
verdict([f"expected ids 10, 100 and 102, got {ids}"] * (ids != [10, 100, 102]), "no row is lost")
