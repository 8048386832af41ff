"""Promise: any error but 40003 means that the write was not saved.

Trigger: a lone `INSERT ... RETURNING` fails while its rows go out. Over Flight, it is cancelled after its first batch.
Over HTTP, eight clients' answers at once do not fit a small node's memory.
Right: a statement that gets 57014 or 53200 has saved nothing.
Control: no cancel, and one HTTP client with narrow answers.
"""

import base64
import json
import sys
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from _keep import CONTROL, ask, run, verdict
from pyarrow import flight

import lab

WRITE = "INSERT INTO t SELECT {}, n, md5(n::text) FROM generate_series(1, {}) n RETURNING {}"


def field(number, data):
    return bytes([number << 3 | 2, len(data)]) + data


def over_flight(tag):
    def send(sql):
        command = field(
            1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
        ) + field(2, field(1, sql.encode()))
        for endpoint in client.get_flight_info(
            flight.FlightDescriptor.for_command(command), options
        ).endpoints:
            rows = client.do_get(endpoint.ticket, options)
            rows.read_chunk()
            CONTROL or run(
                db,
                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()",
            )
            list(rows)

    with flight.connect(f"grpc://{host}:9433") as client:
        options = flight.FlightCallOptions(
            headers=[client.authenticate_basic_token("tidemark", cluster.password)]
        )
        try:
            send(WRITE.format(tag, 900_000, "*"))
        except Exception as error:
            return str(error)
    return ""


def over_http(tag):
    sql = WRITE.format(tag, 20_000, "n" if CONTROL else "n, n, n, n, n, n, n, n, n, n, n, n")
    headers = {
        "content-type": "application/json",
        "authorization": "Basic "
        + base64.b64encode(f"tidemark:{cluster.password}".encode()).decode(),
    }
    request = urllib.request.Request(
        f"http://{host}:8433/sql", json.dumps({"sql": sql, "max_rows": 100_000}).encode(), headers
    )
    return str(
        json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))[
            "error"
        ]
    )


def is_wrong(tag, error):
    run(db, "FLUSH")
    return (
        any(code in error for code in ("57014", "53200"))
        and ask(db, f"SELECT count(*) FROM t WHERE tag = {tag}") != "0"
    )


with lab.Cluster(sys.argv[1], nodes=1, memory="4GiB") as cluster:
    host, db = cluster.nodes[1].host, cluster.connect()
    run(db, "CREATE TABLE t (tag int, n int, note text)")
    print(said := over_flight(0))
    by_flight = is_wrong(0, said)
with (
    lab.Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster,
    ThreadPoolExecutor(1 if CONTROL else 8) as pool,
):
    host, db = cluster.nodes[1].host, cluster.connect()
    run(db, "CREATE TABLE t (tag int, n int, note text)")
    errors = list(pool.map(over_http, range(80)))
    by_http = sum(is_wrong(*it) for it in enumerate(errors))

verdict(
    (by_flight or by_http)
    and f"failed writes were saved: {by_flight:d} of 1 over Flight (57014), {by_http} of 80 over HTTP (53200)",
    "no failed write was saved",
)
