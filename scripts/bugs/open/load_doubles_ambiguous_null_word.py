"""A file counts as unchanged in any format if only `--null` gives it other values.

Trigger: no fault. Rows are loaded as JSON Lines, and again as CSV with `--null 01/02/1900`, which
every row has. Another column shows that the day comes first. `--control` says `--date-order` too.
Expected: each row once.
Comes: each row twice.
"""

import json
import subprocess
import sys

from lab import Cluster

order = ["--date-order=dmy"] * ("--control" in sys.argv)
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (id int, opened date, closed date)")
    lines, csv = cluster.folder / "a.jsonl", cluster.folder / "a.csv"
    rows = [{"id": n, "opened": "2024-02-13", "closed": "1900-02-01"} for n in range(30)]
    lines.write_text("".join(json.dumps(row) + "\n" for row in rows))
    body = "".join(f"{n},01/02/1900,13/02/2024\n" for n in range(30))
    csv.write_text("id,closed,opened\n" + body)
    for arguments in [lines], [csv, "--null=01/02/1900", *order]:
        argv = [cluster.binary, "load", "t", *arguments, "--connect", cluster.url()]
        subprocess.run(argv, check=False)
    (count,) = db.execute("SELECT count(*) FROM t").fetchone()
if count != 30:
    print(f"BUG: expected 30 rows, got {count}")
    sys.exit(1)
print("HOLDS: each row is there once")
