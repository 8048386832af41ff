"""A view that unnests a document or an array takes one modest row.

Trigger: at 1GiB, the view of docs/types.md gets one document of 60 kB, with a day's 8,640 readings.
A view with a plain `unnest` gets them as one array.
Expected: 230.5 from both. docs/backlog.md suspends a view for "a row of 20 MB". Got: 53400.
Control: the same readings come as 90 rows of 96.
"""

import json
import sys

from _cap import IS_CONTROL, send

from lab import Cluster

ROWS, READINGS = (90, [230.5] * 96) if IS_CONTROL else (1, [230.5] * 8640)
with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), body jsonb)")
    db.execute("""CREATE MATERIALIZED VIEW volts AS SELECT body ->> 'fw' AS firmware, max(v::numeric)
        FROM events, jsonb_array_elements_text(body -> 'volts') v GROUP BY 1""")
    db.execute("CREATE TABLE days (volts float8[])")
    db.execute("CREATE MATERIALIZED VIEW peak AS SELECT max(v) FROM days, unnest(volts) v")
    body, each = json.dumps({"fw": "2.1", "volts": READINGS}), f"FROM generate_series(1, {ROWS})"
    db.execute(f"INSERT INTO events (body) SELECT %s::jsonb {each}", [body])
    db.execute(f"INSERT INTO days SELECT %s::float8[] {each}", [READINGS])
    found = [send(db, f"SELECT max::float8 FROM {view}") for view in ("volts", "peak")]
if found != [(230.5,)] * 2:
    print(
        f"BUG: expected 230.5 from both views after one row of {len(body) // 1000} kB; got {found}"
    )
    sys.exit(1)
print("HOLDS: both views have the readings")
