"""Promise: no statement runs against a definition that was replaced before it began.

Trigger: a REPEATABLE READ transaction has read another table. A second connection then changes what a name means:
it creates a table that comes first in the path, or renames one to that name, or rotates the table by a rename.
The transaction then inserts under that name. No fault is needed.
Right: the row is in the table that the name now means, as in PostgreSQL, or the transaction fails and saves nothing.
Control: READ COMMITTED.
"""

import sys

from _keep import CONTROL, ask, run, verdict

import lab

CHANGES = {
    "created": ["CREATE TABLE app.{t} (v int)"],
    "renamed": ["CREATE TABLE app.{t}_new (v int)", "ALTER TABLE app.{t}_new RENAME TO {t}"],
    "rotated": ["ALTER TABLE public.{t} RENAME TO {t}_old", "CREATE TABLE public.{t} (v int)"],
}
ROWS = {"values": "VALUES (1)", "select": "SELECT v FROM other"}
with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, writer, wrong = cluster.connect(), cluster.connect(), []
    run(
        db,
        "CREATE SCHEMA app",
        "CREATE TABLE other AS SELECT 1 AS v",
        "SET search_path = app, public",
    )
    run(writer, "SET search_path = app, public")
    for change, statements in CHANGES.items():
        for kind, rows in ROWS.items():
            run(db, f"CREATE TABLE public.{(t := f'{change}_{kind}')} (v int)")
            run(
                writer,
                "BEGIN" if CONTROL else "BEGIN ISOLATION LEVEL REPEATABLE READ",
                "SELECT * FROM other",
            )
            run(db, *[it.format(t=t) for it in statements])
            said = ask(writer, f"INSERT INTO {t} {rows}") + ask(writer, "COMMIT")
            got = ask(writer, f"SELECT count(*) FROM {t}")
            print(t, said, got)
            wrong += [t] * (got != ("0" if said else "1"))

verdict(
    wrong and f"a confirmed row is not in the table that its INSERT named: {', '.join(wrong)}",
    "each confirmed row is under its name",
)
