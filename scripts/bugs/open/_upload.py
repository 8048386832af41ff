"""A node whose first upload to its cold store is held up on the way."""

import contextlib
import os
import socket
import socketserver
import sys
import threading
import time

import _s3
from _roles import run
from pyarrow import fs

from lab import Cluster

held, released, deleted = threading.Event(), threading.Event(), threading.Event()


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
                    released.wait()
                    store.sendall(data)
                    copy(self.request, store)
                    # The store must be able to answer, though the node may be gone.
                    time.sleep(5)
                    return
                if line.startswith(b"DELETE ") or b"?delete" in line:
                    deleted.set()
                store.sendall(data)


@contextlib.contextmanager
def uploading():
    """Gives the cluster, a function that lists the store's objects, and the store."""
    with _s3.store() as server:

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
            yield cluster, objects, server
