"""Promise: a backup that succeeds has every earlier write, and can be restored by itself.

Trigger: one byte of a file of the first backup changes. A second backup is taken of the sound cluster, with `--keep 1`.
Right: the second backup passes `restore --check`, or its command fails. docs/backup.md admits that only sizes are checked.
Control: no byte changes.
"""

import sys

from _keep import CONTROL, run, tool, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    place = cluster.folder / "backups"
    run(cluster.connect(), "CREATE TABLE readings AS SELECT n FROM generate_series(1, 100000) n")
    tool(cluster, "backup", place)
    file = max(place.glob("tables/*/*.parquet"), key=lambda it: it.stat().st_size)
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= not CONTROL
    file.write_bytes(data)
    taken = tool(cluster, "backup", place, "--keep", 1, must=False)
    checked = lab.subprocess.run(
        [cluster.binary, "restore", "--check", place], capture_output=True, text=True
    )
    print(checked.stdout, checked.stderr)

verdict(
    not taken.returncode
    and checked.returncode
    and "the second backup succeeded, but cannot be restored",
    "the backup is whole, or said that it failed",
)
