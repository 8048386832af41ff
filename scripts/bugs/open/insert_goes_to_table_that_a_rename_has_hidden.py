"""Promise: no statement runs against a definition that was replaced before it began.

Trigger: a writer has `search_path = app, public`. Its node is frozen or cut off for under a second, in which
another table is renamed to `app.t`. After that has returned, the writer inserts into `t`.
Right: the row is in `app.t`, or is refused.
Control: no fault.
"""

import sys
import threading

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1]) as cluster:
    away = (main := cluster.coordinator()) % 3 + 1
    db, writer, astray = cluster.connect(main), cluster.connect(away), 0
    run(db, "CREATE SCHEMA app", f"ALTER SYSTEM DRAIN NODE {cluster.node_id(away)}")
    run(writer, "SET search_path = app, public")
    for n in range(8):
        run(db, f"CREATE TABLE t{n} (v int)", f"CREATE TABLE app.new{n} (v int)")
        lab.time.sleep(1)
        CONTROL or (cluster.split if n % 2 else cluster.pause)(away)
        run(db, f"ALTER TABLE app.new{n} RENAME TO t{n}")
        (mending := threading.Timer(0.1, lambda: (cluster.heal(), cluster.resume(away)))).start()
        ask(writer, f"INSERT INTO t{n} VALUES (1)")
        mending.join()
        run(db, "FLUSH")
        astray += int(ask(db, f"SELECT count(*) FROM public.t{n}"))

verdict(
    astray and f"{astray} of 8 rows for app's tables are in public's",
    "no row went to a hidden table",
)
