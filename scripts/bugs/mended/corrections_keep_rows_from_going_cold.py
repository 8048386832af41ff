"""Occasional corrections keep a whole stream from ever going cold.

Promise: Rows go cold once they have been stored for `cold_after`.
Trigger: the stream has no time_column, and one old row is deleted more often than `cold_after`, as by
a daily erasure under '7 days'. Here that is every 3 s under '15 seconds'.
Right: its rows are in objects within 120 s.
Control: nothing is deleted.
"""

import sys
import time

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    (store := cluster.folder / "cold").mkdir()
    db.execute(f"ALTER SYSTEM SET cold_store = 'file://{store}'")
    db.execute("ALTER SYSTEM SET epoch_history = '1s'")
    db.execute("CREATE TABLE events (id int) WITH (cold_after = '15 seconds')")
    db.execute("INSERT INTO events SELECT generate_series(1, 100000)")
    began, objects = time.monotonic(), 0
    for number in range(1, 41):
        time.sleep(3)
        if "--control" not in sys.argv:
            db.execute(f"DELETE FROM events WHERE id = {number}")
        (objects,) = db.execute("SELECT count(*) FROM system.cold_objects").fetchone()
        if objects:
            break
    took = time.monotonic() - began
if not objects:
    print(
        f"BUG: expected rows to go cold after about 15 s, but there is no object after {took:.0f} s"
    )
    sys.exit(1)
print(f"HOLDS: the rows went cold after {took:.0f} s")
