"""`restore --table --with-views` silently leaves out the readers of a view that was once replaced.

Promise: it creates the table's views again, names each that it leaves out, and fails.
Trigger: the manual's pattern of minutes with a retention that feed days. The minutes get another
formula by CREATE OR REPLACE, so the days keep their history and their older id. Then a backup,
DROP TABLE CASCADE, and a restore of the table with its views.
Right: without --forget-expired it is refused, since `days` has history. With it, `days` and `total` exist.
Control: the minutes are not replaced.
"""

import sys
import time

from _keep import CONTROL, ask, run, tool, verdict

from lab import Cluster

MINUTES = """MATERIALIZED VIEW minutes WITH (time_column = 'm', retention = '3 seconds') AS
    SELECT site, date_trunc('second', ts) AS m, sum({}) FROM readings GROUP BY 1, 2"""

with Cluster(sys.argv[1], nodes=1) as cluster:
    db, place = cluster.connect(), cluster.folder / "place"
    run(
        db,
        "CREATE TABLE readings (ts timestamptz, site int, kw int) WITH (time_column = 'ts')",
        "CREATE " + MINUTES.format("kw"),
        "CREATE MATERIALIZED VIEW days AS SELECT site, sum(sum) FROM minutes GROUP BY 1",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(sum) FROM days",
        "INSERT INTO readings VALUES (now(), 1, 1), (now() + interval '1 day', 2, 2)",
    )
    time.sleep(6)
    if not CONTROL:
        run(db, "CREATE OR REPLACE " + MINUTES.format("2 * kw"))
    tool(cluster, "backup", place)
    wrong = []
    for flags in [[], ["--forget-expired"]]:
        run(db, "DROP TABLE IF EXISTS readings CASCADE")
        done = tool(
            cluster, "restore", place, "--table", "readings", "--with-views", *flags, must=False
        )
        missing = [
            it for it in ("minutes", "days", "total") if "42P01" in ask(db, f"SELECT * FROM {it}")
        ]
        if missing and (flags or not done.returncode):
            wrong.append(f"with {flags} it exited {done.returncode} and {missing} do not exist")
verdict(
    wrong and "expected all three views, or a refusal; " + "; ".join(wrong), "all views came back"
)
