"""After a restore a resent write that the backup has is a repeat. docs/backup.md: "Each name lasts
at least as long after the restore as it had left at the backup."

Trigger: a restore that takes longer than the names had left. Here write_id_retention is 10 s,
and the restore takes about 50 s, since the command is given a small share of time (SIGSTOP and
SIGCONT), as over a slow link. With the default of one hour, the same befalls every name in a
restore of a few hours, and the oldest in any restore.

Expected: the producer sends its 20 writes again at once after the restore, and the table and
the view keep 20 rows.
Comes: the names are loaded first and count down while the rest loads, so all 20 are saved a
second time.
"""

import signal
import subprocess
import sys
import time

from lab import Cluster

binary, is_control = sys.argv[1], "--control" in sys.argv


def produce(db):
    for number in range(20):
        db.execute(f"SET write_id = 'meter:{number}'")
        db.execute(f"INSERT INTO readings VALUES ({number})")


with Cluster(binary, memory="512MiB") as source, Cluster(binary, memory="512MiB") as target:
    db, place = source.connect(), source.folder / "backup"
    db.execute("ALTER SYSTEM SET write_id_retention = '10s'")
    db.execute("CREATE TABLE readings (n int)")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM readings")
    for table in range(30):
        db.execute(f"CREATE TABLE other{table} (id int PRIMARY KEY)")
        db.execute(f"INSERT INTO other{table} SELECT generate_series(1, 100)")
    produce(db)
    done = source.command("backup", place)
    assert done.returncode == 0, done.stderr
    source.kill(1, 2, 3)

    words = [
        "--jobs",
        "1",
        "--connect",
        f"{target.nodes[1].host}:7433",
        "--secret-file",
        target.folder / "secret",
    ]
    started, restore = time.monotonic(), subprocess.Popen([target.binary, "restore", place, *words])
    while restore.poll() is None:
        time.sleep(0.1)
        if not is_control and time.monotonic() - started < 50:
            restore.send_signal(signal.SIGSTOP)
            time.sleep(1.9)
            restore.send_signal(signal.SIGCONT)
    assert restore.returncode == 0
    print(f"the restore took {time.monotonic() - started:.0f} s")

    db = target.connect()
    produce(db)
    got = db.execute("SELECT (SELECT count(*) FROM readings), (SELECT n FROM total)").fetchone()

if got != (20, 20):
    print(
        f"BUG: expected 20 rows in the table and the view after resending the backup's writes, got {got}"
    )
    sys.exit(1)
print("HOLDS: the resent writes were repeats")
