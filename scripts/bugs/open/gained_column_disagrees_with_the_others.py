"""Promise: a view equals its query, over its table's rows and those that have expired.

Trigger: a view with history gains `max(kwh)` by CREATE OR REPLACE. Its rows were 100, which has expired, and 2.
Right: the maximum is 100 or NULL, or the replacement is refused and changes nothing.
docs/view-history.md admits the wrong row. Only the creator gets a notice.
Control: no row has expired.
"""

import sys

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    run(
        db,
        "CREATE TABLE usage (meter int, ts timestamptz, kwh int) WITH (time_column = 'ts', retention = '90 days')",
        "CREATE MATERIALIZED VIEW by_meter AS SELECT meter, sum(kwh) FROM usage GROUP BY meter",
        f"INSERT INTO usage VALUES (17, now() - interval '{1 if CONTROL else 365} days', 100), (17, now(), 2)",
        "FLUSH",
    )
    said = ask(
        db,
        "CREATE OR REPLACE MATERIALIZED VIEW by_meter AS SELECT meter, sum(kwh), count(*), max(kwh) FROM usage GROUP BY meter",
    )
    got = ask(cluster.connect(), "SELECT * FROM by_meter")

right = ["17|102"] if said.startswith("ERROR") else ["17|102|2|100", "17|102|2|NULL"]
verdict(
    got not in right
    and f"meter, sum, count and max are {got}, which no rows give; expected {right[0]}",
    f"the view has {got}",
)
