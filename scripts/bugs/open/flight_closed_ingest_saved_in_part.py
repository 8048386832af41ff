"""An ingest whose source fails midway is saved in part, and its named retry is dropped.

Trigger: pyarrow's Flight writer in a `with` block, which closes the stream when the source
raises after one of two batches.
Expected: after the named retry both rows are there.
Comes: the first batch is saved under the name, and the retry is a repeat.
With --control the ingest goes through ADBC, which cancels the call.
"""

import base64
import sys

import adbc_driver_flightsql.dbapi as adbc
import pyarrow
from pyarrow import flight

from lab import Cluster

BATCHES = [pyarrow.record_batch({"id": [n]}) for n in (1, 2)]


def field(number, data):
    return bytes([number << 3 | 2, len(data)]) + data


def source(fails):
    yield BATCHES[0]
    if fails:
        raise OSError("the source has failed")
    yield BATCHES[1]


def ingest(cluster, batches):
    address = f"grpc://{cluster.nodes[1].host}:9433"
    if "--control" in sys.argv:
        login = {"username": "tidemark", "password": cluster.password}
        with adbc.connect(address, db_kwargs=login, autocommit=True) as db, db.cursor() as cursor:
            cursor.execute("SET write_id = 'loader:1'")
            reader = pyarrow.RecordBatchReader.from_batches(BATCHES[0].schema, batches)
            return cursor.adbc_ingest("readings", reader, mode="append")
    # CommandStatementIngest: the table must exist, and is appended to.
    command = field(1, b"\x08\x02\x10\x02") + field(2, b"readings")
    command = field(
        1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementIngest"
    ) + field(2, command)
    login = b"Basic " + base64.b64encode(f"tidemark:{cluster.password}".encode())
    options = flight.FlightCallOptions(
        headers=[(b"authorization", login), (b"write_id", b"loader:1")]
    )
    with flight.connect(address) as client:
        writer, _ = client.do_put(
            flight.FlightDescriptor.for_command(command), BATCHES[0].schema, options
        )
        with writer:
            for batch in batches:
                writer.write_batch(batch)
    return None


with Cluster(sys.argv[1]) as cluster:
    db = cluster.connect(1)
    db.execute("CREATE TABLE readings (id bigint)")
    try:
        ingest(cluster, source(fails=True))
    except (OSError, adbc.Error):
        ingest(cluster, source(fails=False))
    db.execute("FLUSH")
    rows = db.execute("SELECT id FROM readings ORDER BY 1").fetchall()
if rows != [(1,), (2,)]:
    print(f"BUG: expected [(1,), (2,)] after the retry, got {rows}")
    sys.exit(1)
print("HOLDS: both rows are there")
