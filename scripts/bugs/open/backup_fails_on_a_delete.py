"""A backup survives a node's death, and an object store that is away for under two minutes
(docs/backup.md).

Trigger: the node that a backup reads from dies, and the store answers 503 for the next 20 s.
`--control` kills no node.
Expected: a whole backup.
Comes: exit 1. The dead node's files are deleted before they are read again, and a delete is not
tried for two minutes.
"""

import os
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lab import Cluster

away_since = []


class Store(BaseHTTPRequestHandler):
    """Keeps nothing: a backup only lists its empty place, puts and deletes."""

    def answer(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        code = 503 if away_since and time.monotonic() < away_since[0] + 20 else 200
        if "/tables/" in self.path and not away_since:
            if "--control" not in sys.argv:
                cluster.kill(1)
            away_since.append(time.monotonic())
        keys = b"".join(
            b"<Deleted><Key>%s</Key></Deleted>" % it.split(b"</Key>")[0]
            for it in body.split(b"<Key>")[1:]
        )
        reply = {
            "GET": b"<ListBucketResult></ListBucketResult>",
            "POST": b"<DeleteResult>%s</DeleteResult>" % keys,
        }.get(self.command, b"")
        self.send_response(code)
        self.send_header("Content-Length", str(len(reply)))
        self.send_header("ETag", '"0"')
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass


with Cluster(sys.argv[1], memory="256MiB", init=("--regions", "1", "--partitions", "1")) as cluster:
    store = ThreadingHTTPServer(("127.0.0.1", 0), Store)
    threading.Thread(target=store.serve_forever, daemon=True).start()
    for name in [it for it in os.environ if it.startswith("AWS_") or it.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(
        AWS_ACCESS_KEY_ID="key",
        AWS_SECRET_ACCESS_KEY="secret",
        AWS_ENDPOINT=f"http://127.0.0.1:{store.server_port}",
    )
    db = cluster.connect(1)
    db.execute("CREATE TABLE r (t text)")
    for _ in range(6):
        db.execute(
            "INSERT INTO r SELECT md5(random()::text) || md5(random()::text) FROM generate_series(1, 60000)"
        )
    done = cluster.command("backup", "s3://bucket/monday")

if done.returncode:
    print(f"BUG: expected a whole backup, got {done.stderr.splitlines()[-1][:130]}")
    sys.exit(1)
print("HOLDS: the backup is whole")
