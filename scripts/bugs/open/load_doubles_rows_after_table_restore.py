"""After `restore --table`, the usual `load readings *.csv` saves every file a second time.

Promise: docs/files.md: run `tidemark load readings *.csv` as often as you like.
docs/backup.md lists what one table comes back without, and its loads are not among that.
Trigger: a loaded stream is dropped by mistake and restored from a backup. The daily job runs again.
Right: the old files are skipped or refused, and no row is there twice.
Control: the table is backed up, but not dropped and restored.
"""

import sys

from _change import CONTROL, count, load, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    files = [cluster.folder / f"day{day}.csv" for day in range(3)]
    for day, path in enumerate(files):
        path.write_text("n,kw\n" + "".join(f"{day * 1000 + n},{n % 97}\n" for n in range(1000)))
    db, place = cluster.connect(), cluster.folder / "backup"
    db.execute("CREATE TABLE readings (n int, kw int)")
    load(cluster, "readings", *files[:2]).check_returncode()
    cluster.command("backup", place).check_returncode()
    if not CONTROL:
        db.execute("DROP TABLE readings")
        cluster.command("restore", place, "--table", "readings").check_returncode()
    load(cluster, "readings", *files)
    rows = count(db, "readings")
    (distinct,) = db.execute("SELECT count(DISTINCT n) FROM readings").fetchone()
verdict([f"expected {distinct} rows, got {rows}"] * (rows != distinct), f"{rows} rows, each once")
