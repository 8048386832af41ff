"""A column that no view uses cannot be dropped or widened.

Promise: `DROP COLUMN` works, and is refused only if a view uses the column.
Trigger: the column was added with a default, or widened. Then a view is created that has its table on
the nullable side of an outer join, and never names the column.
Right result: both statements succeed, as in PostgreSQL.
The control has an inner join in place of the outer one.
"""

import sys

import psycopg

import lab

join = "JOIN" if "--control" in sys.argv else "LEFT JOIN"
with lab.Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE sites (id int PRIMARY KEY, name text, volts smallint)")
    db.execute("CREATE TABLE readings (site int, kw int)")
    db.execute("ALTER TABLE sites ADD COLUMN note text DEFAULT 'none'")
    db.execute("ALTER TABLE sites ALTER COLUMN volts TYPE int")
    db.execute(
        f"CREATE MATERIALIZED VIEW totals AS SELECT name, sum(kw) FROM readings {join} sites ON id = site GROUP BY name"
    )
    refused = []
    for statement in (
        "ALTER TABLE sites DROP COLUMN note",
        "ALTER TABLE sites ALTER COLUMN volts TYPE bigint",
    ):
        try:
            db.execute(statement)
        except psycopg.Error as error:
            refused.append(f"{statement} got {error.sqlstate}")
if refused:
    print(f"BUG: expected success, since the view uses neither column, but {'; '.join(refused)}")
    sys.exit(1)
print("HOLDS: columns that the view does not use can be dropped and widened")
