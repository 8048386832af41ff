"""Promise: the manual's query lets DuckDB read a table's cold rows, and an expired row is no row of the table.

Trigger: one of an object's two rows expires.
Right: DuckDB's sum by that query equals Tidemark's. docs/cold.md admits that objects keep expired rows, but its query has no filter,
and `system.cold_objects` gives none.
Control: the row does not expire.
"""

import sys
import time

import duckdb
from _keep import CONTROL, ask, run, until, verdict

import lab

QUERY = """SELECT string_agg(format('SELECT %s FROM read_parquet([%s])', select_list, urls), ' UNION ALL ')
FROM (SELECT select_list, string_agg('''' || url || '''', ', ') AS urls FROM system.cold_objects
      WHERE table_name = 'readings' AND max_time >= '2020-01-01' GROUP BY select_list) AS alike"""
with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    (store := cluster.folder / "cold").mkdir()
    run(
        db := cluster.connect(),
        f"ALTER SYSTEM SET cold_store = 'file://{store}'",
        "CREATE TABLE readings (ts timestamptz, kw int) WITH (time_column = 'ts', cold_after = '1 second', retention = '1 hour')",
        f"INSERT INTO readings VALUES (now() - interval '{1000 if CONTROL else 3580} seconds', 100), (now() - interval '1 minute', 1)",
    )
    time.sleep(22)
    until(lambda: ask(db, "SELECT count(*) FROM system.cold_objects") != "0", 120)
    theirs = duckdb.sql(f"SELECT sum(kw) FROM ({ask(db, QUERY)})").fetchall()[0][0]
    ours = int(ask(db, "SELECT sum(kw) FROM readings"))

verdict(
    theirs != ours and f"the manual's query sums to {theirs}, and the table to {ours}",
    f"both sum to {ours}",
)
