"""Through a node of 0.4.0, `load --skip-extra-columns` sets a renamed column of a keyed table to NULL.

Promise: docs/files.md, "A renamed column also goes by its former names".
Trigger: in a rolling upgrade, this release's `load` connects to a node that is not yet upgraded.
Right: the column keeps its values, or the file is refused.
Control: it connects to the upgraded node.
Needs BINARY_0_4.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

from _change import CONTROL, count, verdict

from lab import Cluster

with Cluster(os.environ["BINARY_0_4"]) as cluster:
    cluster.kill(1, how=signal.SIGTERM)
    cluster.binary = str(Path(sys.argv[1]).resolve())
    cluster.start(1)
    cluster.wait_whole()
    db, file = cluster.connect(1), cluster.folder / "meters.csv"
    file.write_text("n,kw,remark\n1,5,\n2,7,\n")

    def load(table: str, node: int) -> None:
        flags = ["--skip-extra-columns", "--connect", cluster.url(1 if CONTROL else node)]
        subprocess.run([cluster.binary, "load", table, file, *flags], check=node == 1)

    db.execute(
        "CREATE TABLE t (n int PRIMARY KEY, kw int); CREATE TABLE u (n int PRIMARY KEY, kw int)"
    )
    load("t", 1)
    db.execute("ALTER TABLE t RENAME kw TO power; ALTER TABLE u RENAME kw TO power")
    # This load records the name only as a former one.
    load("u", 1)
    load("t", 2)
    load("u", 2)
    wrong = [it for it in "tu" if count(db, f"{it} WHERE power IN (5, 7)") != 2]
verdict([f"rows of {it} lost their values" for it in wrong], "the columns keep their values")
