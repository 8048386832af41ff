"""One long row that the cluster has accepted makes every backup fail.

Promise: a backup has the rows of every table; a row may have up to 64 MiB.
Trigger: a text of 60 MiB that compresses little, behind 16 MiB of other rows, on a node with 4 GiB.
Right: the backup succeeds, and its table can be restored.
Control: the text has 40 MiB.
"""

import os
import sys

from _keep import CONTROL, ask, run, tool, verdict

from lab import Cluster


def text(mib):
    return os.urandom(mib << 20).translate(bytes(n % 127 + 1 for n in range(256))).decode()


with Cluster(sys.argv[1], nodes=1, memory="4GiB", init=("--partitions", "1")) as cluster:
    db, place = cluster.connect(), cluster.folder / "place"
    run(db, "CREATE TABLE docs (id int PRIMARY KEY, body text)", "CREATE TABLE parts (body text)")
    for n in range(16):
        db.execute("INSERT INTO docs VALUES (%s, %s)", (n, text(1)))
    for _ in range(2 if CONTROL else 3):
        db.execute("INSERT INTO parts VALUES (%s)", (text(20),))
    run(db, "INSERT INTO docs SELECT 99, string_agg(body, '') FROM parts", "DROP TABLE parts")
    done = tool(cluster, "backup", place, must=False)
    if done.returncode:
        verdict(f"expected a backup; got {done.stderr.split('deleted: ')[-1].strip()}", "")
    tool(cluster, "restore", place, "--table", "docs", "--as", "copy", must=False)
    expected, got = (
        ask(db, f"SELECT count(*), sum(length(body)) FROM {it}") for it in ("docs", "copy")
    )
verdict(
    got != expected and f"expected {expected} after the restore, got {got}",
    "it was backed up and restored",
)
