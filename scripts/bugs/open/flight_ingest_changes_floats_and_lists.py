"""A Flight ingest saves another number for a large 32-bit float, and an object for an empty list.

Promise: a value is saved as it was sent, or refused. A parameter and `load` both keep such a float.
Trigger: the float 123456792 for a `double precision`, and an empty list of strings for a `jsonb`.
Right: 123456792 and [], or a refusal.
Control: a 64-bit float, and the string "[]".
Cause: the values pass through PostgreSQL's text, 1.2345679e+08 and {} (`through_text`,
crates/ingest/src/arrays.rs:235). A source of Avro changes such a float in the same way.
"""

import sys

import adbc_driver_flightsql.dbapi as flight
import pyarrow

from lab import Cluster

CONTROL = "--control" in sys.argv
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    number = pyarrow.array([123456792.0], pyarrow.float64() if CONTROL else pyarrow.float32())
    empty = ["[]"] if CONTROL else pyarrow.array([[]], pyarrow.list_(pyarrow.string()))
    url = f"grpc://{cluster.nodes[1].host}:9433"
    options = {"username": "tidemark", "password": cluster.password}
    with flight.connect(url, db_kwargs=options, autocommit=True) as client:
        for kind, array, expected in [("float8", number, "123456792"), ("jsonb", empty, "[]")]:
            db.execute(f"CREATE TABLE of_{kind} (x {kind})")
            try:
                with client.cursor() as cursor:
                    cursor.adbc_ingest(f"of_{kind}", pyarrow.table({"x": array}), mode="append")
            except flight.Error as error:
                print(error)
                continue
            db.execute("FLUSH")
            if (found := db.execute(f"SELECT x::text FROM of_{kind}").fetchone()[0]) != expected:
                wrong.append(f"expected {expected}, got {found}")
if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: no value was changed")
