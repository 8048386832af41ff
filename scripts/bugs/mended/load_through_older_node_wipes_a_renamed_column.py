"""Through a node of 0.3.0, `load --skip-extra-columns` sets a renamed column of a keyed table to NULL.

Promise: docs/files.md, "A renamed column also goes by its former names".
Trigger: in a rolling upgrade, this release's `load` connects to a node that is not yet upgraded.
Right: the column keeps its values, or the file is refused.
Control: it connects to the upgraded node.
Needs BINARY_0_3.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

from _change import CONTROL, count, verdict

from lab import Cluster

with Cluster(os.environ["BINARY_0_3"]) as cluster:
    cluster.kill(1, how=signal.SIGTERM)
    cluster.binary = str(Path(sys.argv[1]).resolve())
    cluster.start(1)
    cluster.wait_whole()
    db, file = cluster.connect(1), cluster.folder / "meters.csv"
    file.write_text("n,kw,remark\n1,5,\n2,7,\n")
    argv = [cluster.binary, "load", "t", file, "--skip-extra-columns", "--connect"]
    argv.append(cluster.url(1 if CONTROL else 2))
    db.execute("CREATE TABLE t (n int PRIMARY KEY, kw int)")
    subprocess.run(argv, check=True)
    db.execute("ALTER TABLE t RENAME kw TO power")
    subprocess.run(argv, check=False)
    wiped = count(db, "t WHERE power IS NULL")
verdict([f"{wiped} rows lost their value"] * bool(wiped), "the column keeps its values")
