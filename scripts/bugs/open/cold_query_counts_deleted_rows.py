"""The manual's query of cold objects gives DuckDB a row that has been deleted.

Promise: that query lets other tools read a table's cold rows.
Trigger: a cold row is deleted. Until its object is written again, only `has_deleted_rows` tells.
Right: DuckDB counts as many rows as the table has.
Control: nothing is deleted.
"""

import sys

import duckdb
from _keep import CONTROL, ask, run, until, verdict

from lab import Cluster

QUERY = """
SELECT string_agg(
    format('SELECT %s FROM read_parquet([%s]) WHERE %s', select_list, urls, row_filter), ' UNION ALL ')
FROM (SELECT select_list, row_filter, string_agg('''' || url || '''', ', ') AS urls
      FROM system.cold_objects WHERE table_name = 'readings' GROUP BY 1, 2) AS alike"""
with Cluster(sys.argv[1], nodes=1, init=("--regions", "1")) as cluster, cluster.connect() as db:
    (store := cluster.folder / "cold").mkdir()
    run(
        db,
        f"ALTER SYSTEM SET cold_store = 'file://{store}'",
        "CREATE TABLE readings (ts timestamptz, n int)"
        " WITH (time_column = 'ts', cold_after = '1 second')",
        "INSERT INTO readings SELECT '2024-01-01', generate_series(1, 100)",
    )
    until(lambda: ask(db, "SELECT count(*) FROM system.cold_objects") != "0", 80)
    run(db, f"DELETE FROM readings WHERE n = {0 if CONTROL else 1}")
    ours = int(ask(db, "SELECT count(*) FROM readings"))
    [(theirs,)] = duckdb.sql(f"SELECT count(*) FROM ({ask(db, QUERY)})").fetchall()
verdict(theirs != ours and f"DuckDB counts {theirs} rows, and the table has {ours}", "both agree")
