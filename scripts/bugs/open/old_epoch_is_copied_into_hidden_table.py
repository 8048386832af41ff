"""Copying an old epoch's rows into a scratch table writes them into the live table instead.

Promise: under `read_epoch`, INSERT ... SELECT copies from that epoch.
Trigger: after a mistaken DELETE, a user makes a temporary table of the same name, or one in a schema that
is first in the path. Then `SET read_epoch`, and `INSERT INTO readings SELECT * FROM public.readings`.
Right: the rows go to the new table, which is what that name means, or the statement is refused.
Control: the new table has another name.
"""

import sys

import psycopg

from lab import Cluster

name = "rescued" if "--control" in sys.argv else "readings"
CASES = [
    f"CREATE TEMP TABLE {name} (id int, kwh int)",
    f"CREATE SCHEMA rescue; SET search_path = rescue, public; CREATE TABLE {name} (id int, kwh int)",
]
with Cluster(sys.argv[1]) as cluster:
    wrong = []
    for scratch in CASES:
        with cluster.connect() as db:
            db.execute("CREATE TABLE readings AS SELECT generate_series(1, 100) AS id, 1 AS kwh")
            epoch = db.execute("SELECT current_epoch()").fetchone()[0]
            db.execute("DELETE FROM readings WHERE id <= 10")
            db.execute(scratch)
            db.execute(f"SET read_epoch = {epoch}")
            try:
                copied = db.execute(f"INSERT INTO {name} SELECT * FROM public.readings").rowcount
            except psycopg.Error as error:
                print(f"refused: {error}")
                copied = 0
            db.execute("RESET read_epoch")
            found = tuple(
                db.execute(f"SELECT count(*) FROM {it}").fetchone()[0]
                for it in (name, "public.readings")
            )
            print(f"{scratch}: the scratch table has {found[0]} rows, and the live one {found[1]}")
            if found != (copied, 90):
                wrong.append(f"expected {(copied, 90)}, got {found}")
            db.execute("DROP TABLE public.readings")
if wrong:
    print(f"BUG: rows in the scratch and the live table: {'; '.join(wrong)}")
    sys.exit(1)
print("HOLDS: the live table is as it was")
