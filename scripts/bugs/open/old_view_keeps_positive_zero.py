"""After an upgrade a view equals its query, or is listed as outdated.

Trigger: release 0.1.0 has added up a group that has only -0. The control reads a group with a 1.
Expected: the view's sum is its query's.
Comes: 0 from the view and -0 from the query, and the view is not listed.

Given that release's program and `--record`, this script writes its backup again.
"""

import shutil
import sys
import tarfile
from pathlib import Path

from cases import answer
from lab import Cluster
from upgraded import settle

ARCHIVE = Path(__file__).with_suffix(".tar.gz")
QUERY = "SELECT k, sum(kw) AS kw FROM t GROUP BY k"
KEY = 2 if "--control" in sys.argv else 1
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    backup = cluster.folder / "backup"
    if "--record" in sys.argv:
        db.execute("CREATE TABLE t (k int, kw float8)")
        db.execute(f"CREATE MATERIALIZED VIEW v AS {QUERY}")
        db.execute("INSERT INTO t VALUES (1, '-0'), (2, 1)")
        cluster.command("backup", backup).check_returncode()
        with tarfile.open(ARCHIVE, "w:gz") as archive:
            archive.add(backup, "backup")
        sys.exit()
    shutil.unpack_archive(ARCHIVE, cluster.folder, filter="data")
    cluster.command("restore", backup).check_returncode()
    settle(cluster)
    kept, asked = (
        answer(db, f"SELECT kw FROM {it} q WHERE k = {KEY}") for it in ("v", f"({QUERY})")
    )
    (outdated,) = db.execute("SELECT outdated FROM system.views").fetchone()

if kept != asked and not outdated:
    print(f"BUG: the view has {kept} and its query {asked}, and it is not listed as outdated")
    sys.exit(1)
print(f"HOLDS: the view has {kept}")
