"""A Flight ingest that creates or replaces a table drops or fills another table of that name.

Promise: an ingest's confirmed rows are in the table that it names, and no other data is lost.
Trigger: `replace` under `search_path = staging, public`, while only `public` has the table. Or
`create` or `create_append` of a lasting table, while the connection has a temporary one of that name.
Right: one ingest acts on one table, or is refused. So `public.live` still exists, and the rows of an
ingest that is not temporary outlast the connection.
Control: the path is only `staging`, and the temporary table has another name.
Cause: the bare name is resolved anew by DROP, by CREATE and for the rows
(crates/gateway/src/flight/ingest.rs:34, :43, :107, :120).
"""

import sys

import adbc_driver_flightsql.dbapi as flight
import psycopg
import pyarrow

from lab import Cluster

CONTROL = "--control" in sys.argv
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE SCHEMA staging")
    db.execute("CREATE TABLE live (kwh bigint)")
    db.execute("INSERT INTO live VALUES (1)")
    url, new = f"grpc://{cluster.nodes[1].host}:9433", pyarrow.table({"kwh": [2]})
    options = {"username": "tidemark", "password": cluster.password}
    for mode, table in [("replace", "live"), ("create", "made"), ("create_append", "added")]:
        client = flight.connect(url, db_kwargs=options, autocommit=True)
        with client, client.cursor() as cursor:
            if mode == "replace":
                cursor.execute("SET search_path = staging" + ("" if CONTROL else ", public"))
            else:
                cursor.adbc_ingest("scratch" if CONTROL else table, new, temporary=True)
            try:
                with client.cursor() as second:
                    second.adbc_ingest(table, new, mode=mode, temporary=False)
            except flight.Error as error:
                print(error)
                continue
        db.execute("FLUSH")
        try:
            found = db.execute(f"SELECT count(*) FROM public.{table}").fetchone()[0]
        except psycopg.errors.UndefinedTable:
            found = "no table"
        if found != 1:
            wrong.append(f"{mode}: expected 1 row in public.{table}, got {found}")
if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: each ingest acted on one table")
