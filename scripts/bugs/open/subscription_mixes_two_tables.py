"""A subscription from an earlier epoch gives one table's rows, and then another table's changes.

Promise: a feed's rows up to a closing row add up to exactly the view at that epoch.
Trigger: under `search_path = app, public` and `read_epoch`, `app.t` hid `public.t` at that epoch, and
has been dropped since.
Right: the feed follows one table, or ends with an error. It never takes back a row that it did not give.
Control: `app.t` is not dropped.
Cause: the first rows are bound at the old epoch, but the name to follow is resolved in today's catalog
(crates/gateway/src/connection/mod.rs:271, connection/subscribe.rs:21-24).
"""

import sys
from collections import Counter

import psycopg

from lab import Cluster

CONTROL = "--control" in sys.argv
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE SCHEMA app")
    for schema, key in [("public", 1), ("app", 100)]:
        db.execute(f"CREATE TABLE {schema}.t (id int PRIMARY KEY)")
        db.execute(f"INSERT INTO {schema}.t VALUES ({key})")
    epoch = db.execute("SELECT current_epoch()").fetchone()[0]
    if not CONTROL:
        db.execute("DROP TABLE app.t")
    db.execute("DELETE FROM public.t")
    db.execute(f"SET search_path = app, public; SET read_epoch = {epoch}")
    db.execute("SET statement_timeout = '5s'")
    copies = Counter()
    try:
        with db.cursor().copy("COPY (SUBSCRIBE t) TO STDOUT") as feed:
            for _, diff, key in feed.rows():
                copies[key] += int(diff)
    except psycopg.Error as error:
        print(error.sqlstate)
    if (found := {key: n for key, n in copies.items() if n}) not in ({}, {"100": 1}):
        wrong.append(f"expected the rows of one table, but the feed adds up to {found}")
if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: the feed adds up to one table")
