"""`load` skips or refuses a file whose rows it has loaded.

Trigger: rows whose times name their offset are loaded as JSON Lines, and again as CSV with local
times and the wrong `--time-zone`. The control names the right zone.
Expected: 100 rows.
Comes: 200.
"""

import json
import subprocess
import sys

from lab import Cluster

ZONE = "Europe/Oslo" if "--control" in sys.argv else "UTC"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (id int, at timestamptz)")
    lines, csv = cluster.folder / "r.jsonl", cluster.folder / "r.csv"
    rows = [{"id": n, "at": "2027-01-05T10:00:00+01:00"} for n in range(100)]
    lines.write_text("".join(json.dumps(row) + "\n" for row in rows))
    csv.write_text("id,at\n" + "".join(f"{n},2027-01-05 10:00\n" for n in range(100)))
    load = [cluster.binary, "load", "--connect", cluster.url(), "r"]
    subprocess.run([*load, lines], check=True)
    subprocess.run([*load, csv, "--time-zone", ZONE], check=False)
    db.execute("FLUSH")
    count, ids = db.execute("SELECT count(*), count(DISTINCT id) FROM r").fetchone()

assert ids == 100
if count != ids:
    print(f"BUG: expected each row once, got {count} rows with {ids} ids")
    sys.exit(1)
print("HOLDS: each row is there once")
