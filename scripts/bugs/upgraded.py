"""A backup of format 2, with views that an upgrade cannot mend.

Given the program of that format's release, this script writes the backup again.
"""

import shutil
import sys
import tarfile
import time
from pathlib import Path

from lab import Cluster

ARCHIVE = Path(__file__).with_suffix(".tar.gz")
METERS = 500
PEAK = "SELECT max(n) AS n FROM aging WHERE volts IN (229.9, 230.1)"
DEFINITIONS = [
    """CREATE TABLE aging (ts timestamptz, volts real, n int)
       WITH (time_column = 'ts', retention = '1 day')""",
    f"CREATE MATERIALIZED VIEW peak AS {PEAK}",
    "INSERT INTO aging VALUES ('2020-01-01', 229.9, 1)",
    "CREATE TABLE status (meter int PRIMARY KEY, seen timestamptz)",
    """CREATE MATERIALIZED VIEW online WITH (time_column = 'seen', retention = '16 seconds')
       AS SELECT * FROM status""",
    "CREATE MATERIALIZED VIEW sightings AS SELECT count(*) FROM online",
]
EXPIRING = f"""INSERT INTO status SELECT n, now() - interval '15 s' + n * interval '20 ms'
    FROM generate_series(1, {METERS}) AS n"""
RENEW = "UPDATE status SET seen = '2200-01-01' WHERE seen < now() - interval '16 seconds'"
REPLACING = "SELECT 1 FROM system.views WHERE state IN ('replacing', 'backfilling')"


def restore(cluster: Cluster) -> None:
    shutil.unpack_archive(ARCHIVE, cluster.folder, filter="data")
    cluster.command("restore", cluster.folder / "backup").check_returncode()
    settle(cluster)


def settle(cluster: Cluster) -> None:
    """Waits for the views that the upgrade fills again."""
    with cluster.connect(1) as db:
        time.sleep(10)
        while db.execute(REPLACING).fetchone():
            time.sleep(1)


def write(cluster: Cluster) -> None:
    with cluster.connect(1) as db:
        for statement in DEFINITIONS:
            db.execute(statement)
        # Rows are renewed just as they expire, until the sweep has deleted some of them.
        while not db.execute("SELECT * FROM status EXCEPT SELECT * FROM online").fetchone():
            db.execute(EXPIRING)
            while db.execute("SELECT 1 FROM status WHERE seen < '2100-01-01'").fetchone():
                db.execute(RENEW)
    cluster.command("backup", cluster.folder / "backup").check_returncode()
    with tarfile.open(ARCHIVE, "w:gz") as archive:
        archive.add(cluster.folder / "backup", "backup")


if __name__ == "__main__":
    with Cluster(sys.argv[1]) as old:
        write(old)
