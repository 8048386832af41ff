"""An unchanged or grown file that is read into more columns is refused.

Trigger: no fault. A file is loaded with --skip-extra-columns, the table gains the extra column, and
the command runs again. `skipped` had been found to be loaded already, from a copy with other line
ends. `blank` ended with a blank line, where it has grown. The control has the same line ends, and
no blank line.
Expected: each row once. Comes: exit 0, and the rows twice.
"""

import subprocess
import sys

from lab import Cluster


def text(rows, end="\n"):
    return "".join(line + end for line in ["id,kw", *(f"{i},{i * 7}" for i in range(rows))])


def load(table, name, content):
    (path := cluster.folder / name).write_bytes(content.encode())
    argv = [
        cluster.binary,
        "load",
        "--connect",
        cluster.url(1),
        "--skip-extra-columns",
        table,
        path,
    ]
    subprocess.run(argv, check=False)


is_control = "--control" in sys.argv
with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect(1)
    db.execute("CREATE TABLE skipped (id int); CREATE TABLE blank (id int)")
    load("skipped", "copy.csv", text(100, "\n" if is_control else "\r\n"))
    load("skipped", "a.csv", text(100))
    load("blank", "b.csv", text(100) + "\n" * (not is_control))
    db.execute("ALTER TABLE skipped ADD COLUMN kw int; ALTER TABLE blank ADD COLUMN kw int")
    load("skipped", "a.csv", text(100))
    load("blank", "b.csv", text(110) + "\n" * (not is_control))
    twice = "SELECT count(*) - count(DISTINCT id) FROM "
    doubled = {it: db.execute(twice + it).fetchone()[0] for it in ("skipped", "blank")}

if any(doubled.values()):
    print(f"BUG: expected no row twice, got {doubled}")
    sys.exit(1)
print("HOLDS: each row is there once")
