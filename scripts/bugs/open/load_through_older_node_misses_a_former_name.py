"""Through a node of 0.3.0, `load --skip-extra-columns` leaves NULL in a renamed column that no load has recorded.

Promise: a renamed column also goes by its former names (docs/files.md).
Trigger: in a rolling upgrade, `load` connects to a node that is not yet upgraded.
Right: the column gets its values, or the file is refused.
Control: it connects to the upgraded node.
Needs BINARY_0_3.

Known issue (Lost data): Through a node of 0.3.0, `load` [misses a rename that no load has
recorded]. With `--skip-extra-columns` it then leaves that column NULL, and a name that two columns
have had can fill the wrong one. Load through an upgraded node.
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
    db.execute("CREATE TABLE t (n int PRIMARY KEY, kw int); INSERT INTO t VALUES (1, 5), (2, 7)")
    db.execute("ALTER TABLE t RENAME kw TO power")
    flags = ["--skip-extra-columns", "--connect", cluster.url(1 if CONTROL else 2)]
    subprocess.run([cluster.binary, "load", "t", file, *flags], check=False)
    wiped = count(db, "t WHERE power IS NULL")
verdict([f"{wiped} rows lost their value"] * bool(wiped), "the column keeps its values")
