"""Promise: unchanged dbt runs incremental models and snapshots.

Trigger: one run of an appending incremental model, and of a snapshot, has 1,500,000 new rows.
Right: both take them, as a table model of the same rows does.
The control has 15,000 new rows.
"""

import sys

from _dbt import Project

from lab import Cluster

ROWS = 15_000 if "--control" in sys.argv else 1_500_000
files = {
    "models/whole.sql": "{{ config(materialized='table') }} SELECT * FROM public.raw",
    "models/appended.sql": "{{ config(materialized='incremental') }} SELECT * FROM public.raw "
    "{% if is_incremental() %} WHERE id > (SELECT max(id) FROM {{ this }}) {% endif %}",
    "snapshots/kept.sql": "{% snapshot kept %} "
    "{{ config(unique_key='id', strategy='check', check_cols=['kwh']) }} "
    "SELECT * FROM public.raw {% endsnapshot %}",
}
with Cluster(sys.argv[1]) as cluster:
    db, project = cluster.connect(), Project(cluster, files, threads=1)
    db.execute("CREATE TABLE raw (id int, meter text, kwh float8)")
    db.execute("INSERT INTO raw VALUES (0, 'a', 5)")
    assert {status for status, _ in project.run("build").values()} == {"success"}
    db.execute(
        f"INSERT INTO raw SELECT i, md5(i::text), random() FROM generate_series(1, {ROWS}) i"
    )
    results = project.run("build")
    db.execute("FLUSH")
    counts = {}
    for model, outcome in results.items():
        name = model.split(".")[-1]
        counts[name] = db.execute(f"SELECT count(*) FROM analytics.{name}").fetchone()[0]
        print(name, outcome)
if set(counts.values()) != {ROWS + 1}:
    print(f"BUG: expected {ROWS + 1} rows in each, but got {counts}")
    sys.exit(1)
print(f"HOLDS: each has its {ROWS + 1} rows")
