"""`load` skips or refuses a file whose rows it has loaded.

Trigger: a loaded file is saved again in another encoding, and loaded with another `--null`.
In the control only the encoding changes.
Expected: 100 rows.
Comes: 200.
"""

import subprocess
import sys

from lab import Cluster

NULL = [] if "--control" in sys.argv else ["--null", "ukjent"]
TEXT = "id,site,note\n" + "".join(f"{n},Tromsø,ukjent\n" for n in range(100))
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (id int, site text, note text)")
    file = cluster.folder / "r.csv"
    load = [cluster.binary, "load", "r", file, "--connect", cluster.url()]
    for encoding, flags in (("utf-8", []), ("latin1", NULL)):
        file.write_text(TEXT, encoding=encoding)
        subprocess.run([*load, "--encoding", encoding, *flags], check=False)
    db.execute("FLUSH")
    rows, ids = db.execute("SELECT count(*), count(DISTINCT id) FROM r").fetchone()

assert ids == 100
if rows != ids:
    print(f"BUG: expected each row once, got {rows} rows with {ids} ids")
    sys.exit(1)
print("HOLDS: each row is there once")
