"""With pg_temp last in the search path, rows for the real table go to a temporary one, and are lost.

Promise: `search_path` and temporary tables work as in PostgreSQL.
Trigger: `SET search_path = public, pg_temp`, the usual way to keep temporary tables from hiding real
ones, on a connection that has a temporary table of the same name.
Right: as in PostgreSQL, INSERT INTO readings writes public.readings. Refusing the SET would do too.
Control: the INSERT names its schema.
"""

import sys

import psycopg

from lab import Cluster

table = "public.readings" if "--control" in sys.argv else "readings"
with Cluster(sys.argv[1], nodes=1) as cluster:
    with cluster.connect() as db:
        db.execute("CREATE TABLE readings (kwh int)")
        db.execute("CREATE TEMP TABLE readings AS SELECT generate_series(1, 3) AS kwh")
        try:
            db.execute("SET search_path = public, pg_temp")
        except psycopg.errors.FeatureNotSupported:
            print("HOLDS: the path is refused")
            sys.exit(0)
        confirmed = db.execute(f"INSERT INTO {table} SELECT * FROM pg_temp.readings").rowcount
    with cluster.connect() as db:
        db.execute("FLUSH")
        found = db.execute("SELECT count(*) FROM readings").fetchone()[0]
if found != confirmed:
    print(f"BUG: expected the {confirmed} confirmed rows in public.readings, and found {found}")
    sys.exit(1)
print(f"HOLDS: public.readings has the {confirmed} rows")
