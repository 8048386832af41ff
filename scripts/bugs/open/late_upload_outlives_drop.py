"""Promise: deleted rows leave the files, and a region's objects are deleted once its nodes are up.
Known from journal/cold-tier.md, "Deleting objects", for a paused leader.

Trigger: an upload to the cold store is held up on its way, and its node is killed and restarted.
The table is dropped and its objects are deleted. The upload then arrives.
Right: in the end the store has no object of the table.
Control: the upload arrives before the restart.
"""

import contextlib
import os
import socket
import socketserver
import sys
import threading
import time

import _s3
from _roles import CONTROL, run, verdict

from lab import Cluster

held, released, deleted = threading.Event(), threading.Event(), threading.Event()


def until(test, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := test()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return outcome


def copy(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            target.sendall(data)


class Proxy(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection((_s3.HOST, _s3.PORT)) as store:
            threading.Thread(target=copy, args=(store, self.request), daemon=True).start()
            while data := self.request.recv(1 << 20):
                line = data.split(b"\r\n")[0]
                if line.startswith(b"PUT ") and b".parquet" in line and not held.is_set():
                    held.set()
                    while more := self.request.recv(1 << 20):
                        data += more
                    released.wait()
                    with socket.create_connection((_s3.HOST, _s3.PORT)) as late:
                        late.sendall(data)
                        print("the held upload:", late.recv(100).split(b"\r\n")[0].decode())
                    return
                if line.startswith(b"DELETE ") or b"?delete" in line:
                    deleted.set()
                store.sendall(data)


with _s3.store() as server:
    from pyarrow import fs

    def objects():
        found = server.files.get_file_info(
            fs.FileSelector("lab/cold", allow_not_found=True, recursive=True)
        )
        return [it.path for it in found if it.path.endswith(".parquet")]

    socketserver.ThreadingTCPServer.daemon_threads = True
    proxy = socketserver.ThreadingTCPServer((_s3.HOST, 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    os.environ["AWS_ENDPOINT"] = f"http://{_s3.HOST}:{proxy.server_address[1]}"
    with Cluster(sys.argv[1], nodes=1) as cluster:
        run(
            cluster.connect(),
            "ALTER SYSTEM SET epoch_history = '2s'",
            "ALTER SYSTEM SET cold_store = 's3://lab/cold'",
            "CREATE TABLE customers (ts timestamptz, name text) WITH (time_column = 'ts', cold_after = '1 second')",
            "INSERT INTO customers VALUES ('2020-01-01', 'a customer')",
        )
        assert held.wait(75), "nothing went cold"
        time.sleep(0.5)
        cluster.kill(1)
        if CONTROL:
            released.set()
            assert until(objects, 10)
        cluster.start(1)
        cluster.wait_whole()
        deleted.clear()
        run(cluster.connect(), "DROP TABLE customers")
        print("the store was asked to delete:", deleted.wait(45))
        time.sleep(3)
        released.set()
        time.sleep(2)
        until(lambda: not objects(), 45)
        left = objects()
verdict(
    [f"expected no object of the dropped table, but {len(left)} stayed"] * bool(left),
    "no object stayed",
)
