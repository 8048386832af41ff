"""The query made from system.cold_objects fails in DuckDB after a jsonb, uuid or array column is added.

Promise: `select_list` gives today's columns, however the table has been altered.
Trigger: ADD COLUMN of a jsonb, or of a uuid or an array with a default, once the stream has an object.
Right: DuckDB runs the manual's query and gets all 11 rows.
Control: the column is there from the start.
"""

import sys

import duckdb
from _keep import CONTROL, ask, run, until, verdict

from lab import Cluster

QUERY = """SELECT string_agg(format('SELECT %s FROM read_parquet([%s])', select_list, urls), ' UNION ALL ')
FROM (SELECT select_list, string_agg('''' || url || '''', ', ') AS urls FROM system.cold_objects
      WHERE table_name = '{}' GROUP BY select_list) AS alike"""
COLUMNS = [
    "jsonb",
    "uuid DEFAULT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'",
    "int[] DEFAULT '{1,2}'",
    "text[] DEFAULT '{}'",
]

wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    run(db, f"ALTER SYSTEM SET cold_store = 'file://{cluster.folder}/cold'")
    for n, column in enumerate(COLUMNS):
        cold = f"SELECT sum(row_count) FROM system.cold_objects WHERE table_name = 't{n}'"
        add = [f"ALTER TABLE t{n} ADD COLUMN v {column}"]
        first = f", v {column}" if CONTROL else ""
        run(db, f"CREATE TABLE t{n} (id int{first}) WITH (cold_after = '1 second')")
        run(db, f"INSERT INTO t{n} (id) SELECT generate_series(1, 10)")
        until(lambda: ask(db, cold) == "10")
        run(db, *add * (not CONTROL), f"INSERT INTO t{n} (id) VALUES (11)")
        until(lambda: ask(db, cold) == "11")
        reader = duckdb.connect(config={"autoinstall_known_extensions": False})
        try:
            got = len(reader.execute(ask(db, QUERY.format(f"t{n}"))).fetchall())
        except duckdb.Error as error:
            got = str(error).splitlines()[0]
        if got != 11:
            wrong.append(f"{column.split()[0]}: {got}")
verdict(wrong and "expected 11 rows each; " + "; ".join(wrong), "DuckDB read all four tables")
