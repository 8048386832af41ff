"""A full refresh of two chained materialized views still drops the second one's sink in silence.

dbt refreshes each model in its own transaction, so the first one's CASCADE takes the second.
Control: the sink is on the first. With $DBT set, dbt runs.
"""

import os
import sys

from _dbt import Project
from _kafka import Kafka
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("out")
    run(db, "CREATE TABLE readings (kw int)", "CREATE SCHEMA analytics")
    models = {"a": "public.readings", "b": "analytics.a"}
    if os.environ.get("DBT"):
        head = "{{ config(materialized='materialized_view') }} SELECT kw FROM "
        project = Project(
            cluster, {"models/a.sql": head + models["a"], "models/b.sql": head + "{{ ref('a') }}"}
        )

    def refresh():
        if os.environ.get("DBT"):
            print(project.run("run", "--full-refresh"))
            return
        for name, of in models.items():
            view = f"analytics.{name}"
            run(
                db,
                f"DROP MATERIALIZED VIEW IF EXISTS {view} CASCADE; CREATE MATERIALIZED VIEW {view} AS SELECT kw FROM {of}",
            )

    refresh()
    run(db, f"CREATE SINK k FROM analytics.{'a' if CONTROL else 'b'} INTO " + kafka.options("out"))
    refresh()
    left = ask(db, "SELECT name FROM system.sinks")
verdict(not left and "the sink is gone", "the sink stays")
