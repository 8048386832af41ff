"""A file counts as unchanged in any format if only `--date-order` gives it other values.

Trigger: no fault. The readings of the day on which New York's clocks go back are loaded as JSON
Lines, and again as CSV with the wrong `--date-order`. Both have local times and the same other
flags. `--control` takes the day before.
Expected: a refusal, and each row once.
Comes: each row twice.
"""

import json
import subprocess
import sys

from lab import Cluster

DAY = 6 if "--control" in sys.argv else 7
HOURS = [0, 1, *range(1 if DAY == 7 else 2, 24)]
TIMES = list(enumerate(f"{hour:02}:{minute:02}" for hour in HOURS for minute in (0, 15, 30, 45)))
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (id int, at timestamptz)")
    lines, csv = cluster.folder / "r.jsonl", cluster.folder / "r.csv"
    rows = [{"id": n, "at": f"2027-11-{DAY:02} {time}"} for n, time in TIMES]
    lines.write_text("".join(json.dumps(row) + "\n" for row in rows))
    csv.write_text("id,at\n" + "".join(f"{n},11/{DAY:02}/2027 {time}\n" for n, time in TIMES))
    load = [cluster.binary, "load", "--connect", cluster.url(), "r"]
    load += ["--time-zone=America/New_York", "--clock-change=in-order"]
    subprocess.run([*load, lines], check=True)
    subprocess.run([*load, csv, "--date-order=dmy"], check=False)
    db.execute("FLUSH")
    count, ids = db.execute("SELECT count(*), count(DISTINCT id) FROM r").fetchone()

assert ids == len(TIMES)
if count != ids:
    print(f"BUG: expected each row once, got {count} rows with {ids} ids")
    sys.exit(1)
print("HOLDS: each row is there once")
