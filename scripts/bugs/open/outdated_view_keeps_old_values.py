"""After an upgrade, a view gives its new rows the values that its query has.

Trigger: a backup of format 2 is restored. Its view `aging_listed` counts the readings whose `real`
is IN (229.9, 230.1), which that release matched wrongly, and it has history from an expired row.
A reading of 229.9 then arrives.
Expected: the count rises by one, as its query's does. Got: it stays.
Control: the view is first replaced WITH (forget_expired).
"""

import sys
import tarfile
import tempfile
import time
from pathlib import Path

import pyarrow

from lab import Cluster

ARCHIVE = Path(__file__).resolve().parents[3] / "crates/tidemark/tests/keeping/format-2.tar.zst"
QUERY = "SELECT count(*) AS n FROM aging WHERE volts IN (229.9, 230.1)"
BOTH = f"SELECT (SELECT n FROM aging_listed), ({QUERY})"
REPLACING = "SELECT 1 FROM system.views WHERE state IN ('replacing', 'backfilling')"

with tempfile.TemporaryDirectory() as folder, Cluster(sys.argv[1]) as cluster:
    with tarfile.open(fileobj=pyarrow.input_stream(ARCHIVE, "zstd"), mode="r|") as archive:
        archive.extractall(folder, filter="data")
    cluster.command("restore", Path(folder) / "backup").check_returncode()
    with cluster.connect(1) as db:
        time.sleep(10)
        while db.execute(REPLACING).fetchone():
            time.sleep(1)
        if "--control" in sys.argv:
            db.execute(
                f"CREATE OR REPLACE MATERIALIZED VIEW aging_listed WITH (forget_expired) AS {QUERY}"
            )
        before = db.execute(BOTH).fetchone()
        db.execute("INSERT INTO aging VALUES (now(), 229.9, 1)")
        after = db.execute(BOTH).fetchone()
view, query = (new - old for old, new in zip(before, after, strict=True))
if view != query:
    print(f"BUG: expected the view to gain {query}, as its query did, got {view}")
    sys.exit(1)
print("HOLDS: the new row was counted")
