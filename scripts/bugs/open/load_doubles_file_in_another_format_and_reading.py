"""`load` skips or refuses a file whose rows it has loaded.

Trigger: a loaded CSV is saved again with semicolons, and loaded with a `--date-order` that changes
every row. In the control only the delimiter changes.
Expected: 100 rows.
Comes: 200.
"""

import subprocess
import sys

from lab import Cluster

ORDER = "dmy" if "--control" in sys.argv else "mdy"
TEXT = "id,day\n" + "".join(f"{n},01/02/2027\n" for n in range(100))
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (id int, day date)")
    file = cluster.folder / "r.csv"
    load = [cluster.binary, "load", "r", file, "--connect", cluster.url()]
    file.write_text(TEXT)
    subprocess.run([*load, "--date-order", "dmy"], check=True)
    file.write_text(TEXT.replace(",", ";"))
    subprocess.run([*load, "--date-order", ORDER], check=False)
    db.execute("FLUSH")
    rows, ids = db.execute("SELECT count(*), count(DISTINCT id) FROM r").fetchone()

assert ids == 100
if rows != ids:
    print(f"BUG: expected each row once, got {rows} rows with {ids} ids")
    sys.exit(1)
print("HOLDS: each row is there once")
