"""After ADD COLUMN ... DEFAULT now(), every producer's prepared INSERT gets an internal error.

Promise: an overtaken write is run again or gets 40001.
Trigger: connections have prepared a plain INSERT, as drivers do by themselves. The table then gains a
column whose default is now(), and the statement is run again.
Right: it succeeds, as in PostgreSQL.
Control: the default is a constant time.
"""

import sys

import psycopg

from lab import Cluster

INSERT = "INSERT INTO readings (kwh) VALUES (%s)"
default = "'2027-01-01Z'" if "--control" in sys.argv else "now()"
with Cluster(sys.argv[1]) as cluster, cluster.connect() as admin:
    admin.execute("CREATE TABLE readings (kwh int)")
    producers, errors = [cluster.connect(n, prepare_threshold=0) for n in (1, 2, 3)], []
    for db in producers:
        db.execute(INSERT, (1,))
    admin.execute(f"ALTER TABLE readings ADD COLUMN created_at timestamptz DEFAULT {default}")
    for db in producers:
        try:
            db.execute(INSERT, (2,))
        except psycopg.errors.SerializationFailure:
            pass
        except psycopg.Error as error:
            errors.append(f"{error.sqlstate} {error}")
if errors:
    print(f"BUG: expected success, but {len(errors)} of {len(producers)} producers got {errors[0]}")
    sys.exit(1)
print("HOLDS: every producer went on")
