"""After an upgrade, a hold silently takes a reader's history if 0.3.0 shared its source's filter.

Trigger: a filter lags only if all its views have a retention, and only a backfill ends the sharing.
Here the view has history, as a row of its stream has expired, so it gets none.
Right: the reader keeps its rows, or is fenced.
Control: the same views are created after the upgrade. The reader must then keep its rows.
"""

import time

from _change import CONTROL, ask, old_binary, verdict
from _keep import run
from _upgrade import finish_upgrade

from lab import Cluster

TABLE = (
    "CREATE TABLE readings (id int, ts timestamptz) WITH (time_column = 'ts', retention = '5 s')"
)
RECENT = "SELECT id, ts FROM readings WHERE ts > now() - interval '12 seconds'"
VIEWS = f"""BEGIN;
CREATE MATERIALIZED VIEW kept WITH (time_column = 'ts', retention = '10 seconds') AS {RECENT};
CREATE MATERIALIZED VIEW recent AS {RECENT};
CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM kept;
COMMIT"""

with Cluster(old_binary("BINARY_0_3")) as cluster:
    with cluster.connect() as db:
        run(db, TABLE, *([] if CONTROL else [VIEWS]))
        run(db, "INSERT INTO readings VALUES (0, '2001-01-01')", "FLUSH")
    finish_upgrade(cluster)
    time.sleep(3)
    with cluster.connect() as db:
        run(db, *([VIEWS] if CONTROL else []))
        time.sleep(3)
        run(db, "INSERT INTO readings SELECT g, now() FROM generate_series(1, 100) g", "FLUSH")
        assert ask(db, "SELECT * FROM total") == [(100,)]
        run(db, "ALTER MATERIALIZED VIEW total SUSPEND")
        time.sleep(15)
        run(db, "ALTER MATERIALIZED VIEW total RESUME", "FLUSH")
        is_fenced = ("total",) in ask(db, "SELECT name FROM system.fences") and not CONTROL
        found = ask(db, "SELECT * FROM total")
        signs = ask(db, "SELECT name, state, outdated FROM system.views ORDER BY 1")
fault = f"the reader had 100 rows, and gives {found} after its hold; the views are {signs}"
verdict([] if found == [(100,)] or is_fenced else [fault], f"the reader gives {found}")
