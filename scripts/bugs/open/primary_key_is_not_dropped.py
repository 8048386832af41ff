"""DROP CONSTRAINT IF EXISTS of a primary key succeeds and leaves the key, so later rows replace each other.

Promise: accepted SQL means what it does in PostgreSQL, and the rest gets 0A000.
Trigger: a migration lets a table have many rows for each id. The table is outside `public`, or its key
has a name of its own.
Right: the statement is refused, as it is for `public.t` and `t_pkey`, or the table then keeps all rows.
Control: the table is in `public`, and its key has no name.
"""

import sys

import psycopg

from lab import Cluster

CASES = [("billing.prices", "", "prices_pkey"), ("tariffs", "CONSTRAINT pk_tariffs", "pk_tariffs")]
if "--control" in sys.argv:
    CASES = [("prices", "", "prices_pkey")]
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE SCHEMA billing")
    wrong = []
    for table, naming, key in CASES:
        db.execute(f"CREATE TABLE {table} (id int, price int, {naming} PRIMARY KEY (id))")
        try:
            db.execute(f"ALTER TABLE {table} DROP CONSTRAINT IF EXISTS {key}")
        except psycopg.errors.FeatureNotSupported:
            continue
        for price in (10, 20, 30):
            db.execute(f"INSERT INTO {table} VALUES (1, {price})")
        if (found := db.execute(f"SELECT count(*) FROM {table}").fetchone()[0]) != 3:
            wrong.append(f"{table} has {found}")
if wrong:
    print(f"BUG: expected a refusal or 3 rows, but {' and '.join(wrong)}")
    sys.exit(1)
print("HOLDS: no key was said to be dropped and stayed")
