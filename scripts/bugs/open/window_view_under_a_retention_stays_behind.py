"""A view with a window over a large, changing partition cannot be read if its stream has a retention.

Promise: a view that is behind catches up unaided.
Trigger: it gives each of 200,000 readings its rank among all, and low readings keep arriving.
Right: it can be read within 40 s. After 30 s, its query would stand in if there were no retention.
Control: the readings that arrive are high, and change no other rank.

Known issue (Materialized views): A view with a window function over a large, changing partition
[can stay behind for good]. It is then unreadable if [its query cannot stand in for
it](docs/view-sql.md#windows), as under a retention. Give it a narrower `PARTITION BY`.
"""

import sys
import threading
import time

from _keep import CONTROL, ask, run, verdict

from lab import Cluster


def trickle():
    with cluster.connect() as other:
        while not done.wait(0.05):
            run(other, f"INSERT INTO readings VALUES (now(), 0, {10**6 if CONTROL else 0})")


with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    run(
        db,
        "ALTER SYSTEM SET epoch_history = '5s'",
        "CREATE TABLE readings (ts timestamptz, site int, kw bigint)"
        " WITH (time_column = 'ts', retention = '7 days')",
        "INSERT INTO readings SELECT now(), g, g FROM generate_series(1, 200000) g",
        "CREATE MATERIALIZED VIEW ranks AS SELECT site, rank() OVER (ORDER BY kw) FROM readings",
        "SET statement_timeout = '40s'",
    )
    done = threading.Event()
    (thread := threading.Thread(target=trickle, daemon=True)).start()
    time.sleep(2)
    found = ask(db, "SELECT count(*) FROM ranks WHERE site = 7")
    done.set()
    thread.join()
verdict(found != "1" and f"expected 1 row from the view, got {found}", "the view can be read")
