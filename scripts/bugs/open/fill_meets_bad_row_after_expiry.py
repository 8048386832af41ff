"""A failing view heals when its row is corrected (V7), also if it was created over that row.

Trigger: no fault. A new view joins one with a retention to a large stream. It cannot take one row,
whose match is already there. That row expires during the fill, before the fill reads its match.
Expected: the UPDATE heals the view. Got: 22012 for good, while its query runs.
Control: the row expires after the fill, and before the UPDATE.
"""

import sys
import time

import psycopg

from lab import Cluster

KEEP = "WITH (time_column = 'ts', retention = '60 s')"
LATEST = "SELECT DISTINCT ON (meter) meter, ts, hours FROM shifts ORDER BY meter, ts DESC"
QUERY = "SELECT sum(kwh / hours) FROM latest JOIN archive USING (meter)"
LEFT = 20 if "--control" in sys.argv else 1.2
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:

    def read(statement):
        try:
            return db.execute(statement).fetchone()[0]
        except psycopg.Error as error:
            return error.sqlstate

    db.execute("CREATE TABLE archive (meter int, kwh int)")
    # A fill reads the oldest write last.
    db.execute("INSERT INTO archive VALUES (0, 100)")
    for first in range(1, 16_000_000, 20_000):
        series = f"generate_series({first}, {first + 19_999})"
        db.execute(f"INSERT INTO archive SELECT g, 1 FROM {series} g")
    db.execute("CREATE TABLE shifts (meter int, ts timestamptz, hours int)")
    db.execute(f"CREATE MATERIALIZED VIEW latest {KEEP} AS {LATEST}")
    db.execute("FLUSH")
    began = time.time()
    db.execute("INSERT INTO shifts VALUES (0, to_timestamp(%s), 0)", [began - 60 + LEFT])
    db.execute("FLUSH")
    db.execute(f"CREATE MATERIALIZED VIEW load AS {QUERY}")
    print(f"created after {time.time() - began:.1f} s; it gives {read('TABLE load')}")
    while read("SELECT count(*) FROM latest"):
        time.sleep(0.2)
    changed = db.execute("UPDATE shifts SET hours = 5").rowcount
    time.sleep(5)
    got, direct = read("TABLE load"), read(QUERY)
if isinstance(got, str):
    print(f"BUG: expected 20 after UPDATE {changed}, got {got}, while the query gives {direct}")
    sys.exit(1)
print(f"HOLDS: the correction healed the view, which gives {got}")
