"""Promise: over Flight an uncommitted transaction saves nothing.

Trigger: ADBC at its default, autocommit=False, with its login in the authorization header,
connects while its node restarts. It sends DROP SCHEMA ... CASCADE and CREATE SCHEMA, rolls back,
and never commits.
Right: the DROP is refused (25P02), as docs/flight.md says of such a connection, or is rolled back.
The control connects after the restart.
"""

import base64
import contextlib
import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    import adbc_driver_flightsql.dbapi as flight

    db = cluster.connect()
    db.execute("CREATE SCHEMA billing")
    db.execute("CREATE TABLE billing.reads AS SELECT generate_series(1, 1000) AS id")
    basic = base64.b64encode(f"tidemark:{cluster.password}".encode()).decode()
    login = {"adbc.flight.sql.authorization_header": f"Basic {basic}"}

    def connect():
        return flight.connect(f"grpc://{cluster.nodes[2].host}:9433", db_kwargs=login)

    cluster.kill(2)
    adbc = None if "--control" in sys.argv else connect()
    cluster.start(2)
    cluster.wait_whole()
    adbc = adbc or connect()

    def attempt(what):
        try:
            if what in ("commit", "rollback"):
                getattr(adbc, what)()
            else:
                with adbc.cursor() as cursor:
                    cursor.execute(what)
            print(f"{what}: done")
            return True
        except flight.Error as error:
            print(f"{what}: {str(error)[:100]}")
            return False

    deadline = time.monotonic() + 60
    while not attempt("SELECT 1"):
        assert time.monotonic() < deadline, "the driver has not reached its node"
        time.sleep(1)
    for step in "DROP SCHEMA billing CASCADE", "CREATE SCHEMA billing", "rollback":
        attempt(step)
    with contextlib.suppress(flight.Error):
        adbc.close()
    try:
        found = db.execute("SELECT count(*) FROM billing.reads").fetchone()[0]
    except psycopg.Error as error:
        found = f"{error.sqlstate} {error}"
if found != 1000:
    print(f"BUG: nothing was committed, so expected 1000 rows in billing.reads, but got {found}")
    sys.exit(1)
print("HOLDS: the schema and its 1000 rows are still there")
