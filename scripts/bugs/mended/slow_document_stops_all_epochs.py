"""One slow row of one view stops no other view, and that view can be dropped.

Trigger: a view has `seen - retired`, which drops an array's names from a jsonb list. One row of
7 MB has 400,000 of each.
Expected: the view falls behind or is suspended, within three times view_time_limit (10 s), and
DROP works. Got: no epoch commits for as long as the row takes, which is minutes.
Control: `seen ?| retired`, which is as slow.
"""

import sys
import time

from _cap import IS_CONTROL, send

from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    db = cluster.connect(1)
    db.execute("CREATE TABLE beats (a int)")
    db.execute("CREATE MATERIALIZED VIEW beat_count AS SELECT count(*) FROM beats")
    db.execute("CREATE TABLE lists (seen jsonb, retired text[])")
    db.execute(
        f"CREATE MATERIALIZED VIEW v AS SELECT seen {'?|' if IS_CONTROL else '-'} retired FROM lists"
    )
    db.execute("""INSERT INTO lists SELECT to_jsonb(array_agg('M' || i)), array_agg('R' || i)
        FROM generate_series(1, 400000) i""")
    db.execute("SET statement_timeout = '5s'")
    began = served = time.monotonic()
    stall = 0.0
    while time.monotonic() < began + 70:
        send(db, "INSERT INTO beats VALUES (1)")
        is_served = isinstance(send(db, "SELECT * FROM beat_count"), tuple)
        stall = max(stall, time.monotonic() - served)
        served = time.monotonic() if is_served else served
        time.sleep(0.2)
    db.execute("SET statement_timeout = '35s'")
    dropped = send(db, "DROP MATERIALIZED VIEW v")
told = f"an unrelated view was unserved for {stall:.0f} s of 70, and DROP gave {dropped}"
if stall > 55 or not dropped.startswith("DROP"):
    print(f"BUG: expected at most about 30 s and a DROP; {told}")
    sys.exit(1)
print(f"HOLDS: {told}")
