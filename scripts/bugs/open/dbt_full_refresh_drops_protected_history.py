"""Promise: a dbt materialized view with `full_refresh: false`, over only sources and materialized
views, keeps its history.

Trigger: such a view, `totals`, reads the materialized view `priced`, which reads a stream. Rows
expire, and the team runs `dbt run --full-refresh`.
Right: `totals` still has the 1,000 kWh of the expired rows, whether or not dbt reports an error.
The control gives `priced` `full_refresh: false` too, which the manual does not ask for.
"""

import sys
import time

from _dbt import Project

from lab import Cluster

also = ", full_refresh=false" if "--control" in sys.argv else ""
files = {
    "models/sources.yml": "version: 2\nsources: [{name: public, tables: [{name: readings}]}]\n",
    "models/priced.sql": "{{ config(materialized='materialized_view'" + also + ") }} "
    "SELECT meter, sum(kwh) AS kwh FROM {{ source('public', 'readings') }} GROUP BY meter",
    "models/totals.sql": "{{ config(materialized='materialized_view', full_refresh=false) }} "
    "SELECT sum(kwh) AS kwh FROM {{ ref('priced') }}",
}
with Cluster(sys.argv[1]) as cluster:
    db, project = cluster.connect(), Project(cluster, files)

    def one(query):
        return db.execute(query).fetchone()[0]

    db.execute(
        "CREATE TABLE readings (ts timestamptz, meter int, kwh int) "
        "WITH (time_column = 'ts', retention = '1 hour')"
    )
    assert {status for status, _ in project.run("run").values()} == {"success"}
    db.execute("INSERT INTO readings VALUES (now() - interval '3597 s', 1, 1000), (now(), 1, 5)")
    deadline = time.monotonic() + 60
    while one("SELECT count(*) FROM readings") != 1:
        assert time.monotonic() < deadline, "the row has not expired"
        time.sleep(0.5)
    project.run("run")
    assert one("SELECT kwh FROM analytics.totals") == 1005
    print(project.run("run", "--full-refresh"))
    print(project.run("run"))
    total = one("SELECT kwh FROM analytics.totals")
if total != 1005:
    print(f"BUG: expected the protected view to keep 1005 kWh, but it has {total}")
    sys.exit(1)
print("HOLDS: the protected view has kept its 1005 kWh")
