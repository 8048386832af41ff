"""Promise: nothing is ever committed in part.

Trigger: an ingest by pyarrow's Flight writer in a `with` block. Its source raises after one batch of two.
The client sees that exception, and sends the ingest again.
Right: the failed ingest saves nothing, or an ingest without a count or transaction is refused.
docs/flight.md admits that the rows so far are saved.
Control: the ingest states its `rows`.
"""

import base64
import sys

import pyarrow
from _keep import CONTROL, ask, run, verdict
from pyarrow import flight

import lab

BATCHES = [pyarrow.record_batch({"amount": [n]}) for n in (-100, 100)]


def field(number, data):
    key = number << 3 | 2
    return bytes([key] if key < 128 else [key & 127 | 128, key >> 7]) + bytes([len(data)]) + data


def ingest(cluster, fails):
    command = (
        field(1, b"\x08\x02\x10\x02")
        + field(2, b"ledger")
        + field(1000, field(1, b"rows") + field(2, b"2")) * CONTROL
    )
    command = field(
        1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementIngest"
    ) + field(2, command)
    login = [
        (b"authorization", b"Basic " + base64.b64encode(f"tidemark:{cluster.password}".encode()))
    ]
    try:
        with flight.connect(f"grpc://{cluster.nodes[1].host}:9433") as client:
            writer, _ = client.do_put(
                flight.FlightDescriptor.for_command(command),
                BATCHES[0].schema,
                flight.FlightCallOptions(headers=login),
            )
            with writer:
                writer.write_batch(BATCHES[0])
                if fails:
                    raise OSError("the source has failed")
                writer.write_batch(BATCHES[1])
    except (OSError, pyarrow.ArrowException) as error:
        print(str(error)[:200])
        return False
    return True


with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    run(db := cluster.connect(), "CREATE TABLE ledger (amount bigint)")
    assert not ingest(cluster, fails=True)
    right = "-100, 100" if ingest(cluster, fails=False) else ""
    run(db, "FLUSH")
    got = ask(db, "SELECT amount FROM ledger ORDER BY 1")

verdict(
    got != right and f"after a failed ingest and its retry the table has {got}, not {right}",
    f"the table has only whole ingests: {got}",
)
