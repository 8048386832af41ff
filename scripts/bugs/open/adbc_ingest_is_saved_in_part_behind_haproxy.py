"""Behind HAProxy, an ADBC ingest whose client dies is saved in part.

Promise: a write is all or nothing (docs/clients.md). "An ingest is saved only if it is known to be
whole. ADBC's is" (docs/flight.md). `--tls off` is for use behind a proxy (docs/tls.md).
Trigger: the client comes through HAProxy 2.6 in `mode http`, and is killed after two batches of
three. A cancel, a timeout or a failing source does the same, and so does `executemany`.
Cause: HAProxy ends the node's side of an aborted request with an empty END_STREAM frame, and only
then resets the stream. The node takes an end for the true one if the user agent is ADBC's
(`is_sure` in flight/ingest.rs).
Right: no row is saved.
Control: the proxy cancels the stream, as Caddy does.
Needs node, for a proxy that ends streams so. With HAPROXY set to that program, it is the proxy.

Known issue (Wrong answers): Behind a proxy that speaks HTTP/2, such as HAProxy in `mode http`, a
failed ADBC ingest with `autocommit=True` [can be saved in part]. Pass TCP through.
"""

import os
import subprocess
import sys
import time

from lab import Cluster

CONTROL = "--control" in sys.argv
PROXY = """
const http2 = require("node:http2"), [, target, ending] = process.argv;
const node = http2.connect(target);
http2.createServer().on("stream", (down, headers) => {
  const cancel = new AbortController();
  const up = node.request(headers, { endStream: false, signal: cancel.signal });
  let trailers = {};
  down.on("data", (it) => up.write(it)).on("end", () => down.aborted || up.end());
  down.on("aborted", () => (ending === "end" ? up.end() : cancel.abort()));
  down.on("error", () => {}).on("wantTrailers", () => down.sendTrailers(trailers));
  up.on("error", () => {}).on("trailers", (it) => (trailers = it)).on("response", (it) => {
    if (down.destroyed) return;
    if ("grpc-status" in it) return down.respond(it, { endStream: true });
    down.respond(it, { waitForTrailers: true });
    up.pipe(down);
  });
}).listen(9000, "127.0.0.1");
"""
CLIENT = """
import os, sys, time, pyarrow, adbc_driver_flightsql.dbapi as flight
batch = pyarrow.record_batch({"kw": range(1000)})
def batches():
    yield from (batch, batch)
    time.sleep(1)
    os.kill(os.getpid(), 9)
    yield batch
login = {"username": "tidemark", "password": sys.argv[1]}
db = flight.connect("grpc://127.0.0.1:9000", db_kwargs=login, autocommit=True)
source = pyarrow.RecordBatchReader.from_batches(batch.schema, batches())
db.cursor().adbc_ingest("readings", source, mode="append")
"""


def start_proxy(cluster):
    node = f"{cluster.nodes[1].host}:9433"
    if CONTROL or "HAPROXY" not in os.environ:
        argv = ["node", "-e", PROXY, f"http://{node}", "cancel" if CONTROL else "end"]
        return subprocess.Popen(argv)
    (file := cluster.folder / "haproxy.cfg").write_text(
        "listen flight\nmode http\ntimeout connect 5s\ntimeout client 1m\ntimeout server 1m\n"
        f"bind 127.0.0.1:9000 proto h2\nserver node {node} proto h2\n"
    )
    return subprocess.Popen([os.environ["HAPROXY"], "-db", "-f", file])


with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE readings (kw bigint)")
    proxy = start_proxy(cluster)
    try:
        time.sleep(3)
        done = subprocess.run([sys.executable, "-c", CLIENT, cluster.password], check=False)
        assert done.returncode == -9 or not CONTROL
        time.sleep(3)
    finally:
        proxy.kill()
        proxy.wait()
    db.execute("FLUSH")
    (count,) = db.execute("SELECT count(*) FROM readings").fetchone()
print(f"{'BUG' if count else 'HOLDS'}: {count} of the ingest's 3,000 rows are saved")
sys.exit(bool(count))
