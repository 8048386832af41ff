"""Just after a view has gained a column, a new query on another node fails with 0A000.

Promise: no statement runs against a definition that was replaced before it began.
Trigger: CREATE OR REPLACE adds a column to a plain or materialized view. Once it has returned, a client of
another node sends `SELECT *` with a parameter. It has prepared nothing before.
Right: it gets the new columns.
Control: the same query without a parameter.
"""

import sys

import psycopg

from lab import Cluster

ROUNDS = 15
condition, values = ("c0 = 1", None) if "--control" in sys.argv else ("c0 = %s", (1,))
with Cluster(sys.argv[1]) as cluster:
    dbs, errors = [cluster.connect(n) for n in (1, 2, 3)], []
    dbs[0].execute("CREATE TABLE t AS SELECT 1 AS x")
    for width in range(1, ROUNDS + 1):
        for kind, view in (("VIEW", "v"), ("MATERIALIZED VIEW", "m")):
            columns = ", ".join(f"x AS c{n}" for n in range(width))
            dbs[width % 3].execute(f"CREATE OR REPLACE {kind} {view} AS SELECT {columns} FROM t")
            try:
                dbs[(width + 1) % 3].execute(f"SELECT * FROM {view} WHERE {condition}", values)
            except psycopg.Error as error:
                errors.append(f"{error.sqlstate} {error}")
if errors:
    print(
        f"BUG: expected the new columns, but {len(errors)} of {2 * ROUNDS} queries got {errors[0]}"
    )
    sys.exit(1)
print("HOLDS: every query saw the new view")
