"""A new file is refused if its local times are the UTC times of a file that 0.3.0 loaded.

Promise: docs/files.md: `load` adds the new files.
Control: the new file is of another hour.
"""

import sys

from _change import CONTROL, count, load, old_binary, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t (meter int, at timestamptz, state text)")
    for hour, binary in ((7, old_binary("BINARY_0_3")), (13 if CONTROL else 12, cluster.binary)):
        path, cluster.binary = cluster.folder / f"{hour}.csv", binary
        lines = [f"{n},2027-01-05 {hour:02}:00,ok\n" for n in range(100)]
        path.write_text("meter,at,state\n" + "".join(lines))
        said = load(cluster, "t", path, "--time-zone", "America/New_York").stderr.strip()
    rows = count(db, "t")
verdict([f"expected 200 rows, got {rows}: {said}"] * (rows != 200), "both files are loaded")
