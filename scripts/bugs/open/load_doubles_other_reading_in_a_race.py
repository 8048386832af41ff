"""A grown file in another format and date order is refused, also while the first is being loaded.

Trigger: no fault. A CSV is loaded with `dmy`. At the same time a longer edition of it, with tabs,
is loaded with `mdy`. `--control` runs one after the other.
Expected: one is refused, and each row is there once.
Comes: both succeed.
"""

import subprocess
import sys

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (id int, day date, pad text)")
    commands = []
    for name, rows, mark, order in ("a.csv", 100000, ";", "dmy"), ("a.tsv", 110000, "\t", "mdy"):
        text = "id;day;pad\n" + "".join(f"{n};01/02/2027;{'x' * 200}\n" for n in range(rows))
        (file := cluster.folder / name).write_text(text.replace(";", mark))
        commands.append([cluster.binary, "load", "r", file, f"--date-order={order}"])
    loads = []
    for argv in commands:
        loads.append(subprocess.Popen([*argv, "--connect", cluster.url()]))
        if "--control" in sys.argv:
            loads[-1].wait()
    codes = [load.wait() for load in loads]
    db.execute("FLUSH")
    count, ids = db.execute("SELECT count(*), count(DISTINCT id) FROM r").fetchone()

assert ids >= 100000
if count != ids:
    print(f"BUG: expected each row once, got {count} rows with {ids} ids, and exit codes {codes}")
    sys.exit(1)
print("HOLDS: each row is there once")
