"""Behind a proxy, one Flight client's time zone changes what another saves.

Promise: a setting belongs to the client that made it.
Trigger: the proxy puts two clients on one HTTP/2 connection. They make no handshake, and send the
password in a header. One sets its time zone, and the other inserts a time without a zone.
Right: that time is read in UTC, or the INSERT is refused.
Control: the clients make a handshake.
Needs node, for the proxy.

Known issue (Wrong answers): Behind a proxy that speaks HTTP/2, Flight clients that make no
handshake [can share a session]. Pass TCP through.
"""

import base64
import subprocess
import sys

from _keep import CONTROL, ask, run, verdict
from adbc_driver_flightsql import dbapi as flight

from lab import Cluster

PROXY = """
const http2 = require("node:http2"), node = http2.connect(process.argv[1]);
http2.createServer().on("stream", (down, headers) => {
  const up = node.request(headers, { endStream: false });
  let trailers = {};
  down.on("error", () => {}).on("wantTrailers", () => down.sendTrailers(trailers)).pipe(up);
  up.on("error", () => {}).on("trailers", (it) => (trailers = it)).on("response", (it) => {
    if (down.destroyed) return;
    if ("grpc-status" in it) return down.respond(it, { endStream: true });
    down.respond(it, { waitForTrailers: true });
    up.pipe(down);
  });
}).listen(9000, "127.0.0.1", () => console.log("ready"));
"""


def connect(password):
    basic = "Basic " + base64.b64encode(f"tidemark:{password}".encode()).decode()
    login = {"adbc.flight.sql.authorization_header": basic}
    if CONTROL:
        login = {"username": "tidemark", "password": password}
    return flight.connect("grpc://127.0.0.1:9000", db_kwargs=login, autocommit=True)


def update(client, statement):
    with client.cursor() as cursor:
        cursor.adbc_statement.set_sql_query(statement)
        cursor.adbc_statement.execute_update()


with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    run(db, "CREATE TABLE readings (ts timestamptz)")
    argv = ["node", "-e", PROXY, f"http://{cluster.nodes[1].host}:9433"]
    proxy = subprocess.Popen(argv, stdout=subprocess.PIPE)
    try:
        assert proxy.stdout.readline()
        with connect(cluster.password) as first, connect(cluster.password) as second:
            update(first, "SET TIME ZONE 'Asia/Tokyo'")
            try:
                update(second, "INSERT INTO readings VALUES ('2026-01-01 12:00')")
            except flight.Error as error:
                print(error)
    finally:
        proxy.kill()
        proxy.wait()
    run(db, "FLUSH")
    wrong = ask(db, "SELECT ts FROM readings WHERE ts <> '2026-01-01 12:00+00'")
verdict(wrong and f"noon was saved as {wrong}", "no time was read in the other client's zone")
