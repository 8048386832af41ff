"""Promise: a view fails on an infinite time that `isfinite` guards, or that its join or now() window drops.

docs/types.md says to "test `isfinite` first".
docs/views.md: a row fails a view "only while it has a match in the view's join, and is inside its now() window".

Trigger: extract, date_part or to_char of a stream's column, above a join, an IN or a now() filter on a
bucket. One row has '-infinity' there, and is dropped by that, or guarded by a CASE. The view gives 0A000 or 22008, and holds
its stream's retention, while the same SQL as a query answers.

Right result: the view equals its query.

The control has finite times.
"""

import sys

from _sql import CONTROL, rows, run, verdict

from lab import Cluster

VIEWS = {
    "guarded": "SELECT CASE WHEN isfinite(until) THEN extract(year FROM until)::int END, sum(kwh)"
    " FROM events JOIN sites USING (id) GROUP BY 1",
    "left_joined": "SELECT extract(year FROM since), sum(kwh) FROM sites LEFT JOIN events USING (id) GROUP BY 1",
    "joined": "SELECT id, max(to_char(since, 'YYYY-MM')) FROM events JOIN sites USING (id) GROUP BY 1",
    "listed": "SELECT extract(hour FROM since), sum(kwh) FROM events WHERE id IN (SELECT id FROM sites) GROUP BY 1",
    "recent": "SELECT extract(hour FROM since), count(*) FROM events"
    " WHERE date_trunc('hour', since) > now() - interval '1 day' GROUP BY 1",
}
FIRST, LAST = ("1990-01-01Z", "2090-01-01Z") if CONTROL else ("-infinity", "infinity")
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    run(
        db,
        "CREATE TABLE sites (id int PRIMARY KEY)",
        "CREATE TABLE events (id int, since timestamptz, kwh int, until timestamptz)",
        *(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in VIEWS.items()),
        "INSERT INTO sites VALUES (1)",
        f"INSERT INTO events VALUES (1, now(), 5, '{LAST}'), (2, '{FIRST}', 7, now())",
    )
    for name, query in VIEWS.items():
        expected, got = rows(db, query), rows(db, f"SELECT * FROM {name}")
        if got != expected or isinstance(got, str):
            wrong.append(f"{name}: expected {expected}, got {str(got)[:40]}")
verdict(wrong, "all five views equal their queries")
