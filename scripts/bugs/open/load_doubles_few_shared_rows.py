"""`load` refuses an edited file, whose rows would count twice.

Trigger: a second file, under another name, has three scattered rows of the first among 997 new
ones. In the control it has the first one's name.
Expected: a refusal, and 1,000 rows.
Comes: 2,000 rows, three of them twice.
"""

import subprocess
import sys

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (id int)")
    second = [n if n % 300 == 1 and n > 1 else n + 1000 for n in range(1000)]
    for name, ids in (("a", range(1000)), ("a" if "--control" in sys.argv else "b", second)):
        file = cluster.folder / f"{name}.csv"
        file.write_text("id\n" + "".join(f"{n}\n" for n in ids))
        subprocess.run([cluster.binary, "load", "r", file, "--connect", cluster.url()], check=False)
    db.execute("FLUSH")
    rows, ids = db.execute("SELECT count(*), count(DISTINCT id) FROM r").fetchone()

assert rows >= 1000
if rows != ids:
    print(f"BUG: expected each row once, got {rows} rows with {ids} ids")
    sys.exit(1)
print("HOLDS: each row is there once")
