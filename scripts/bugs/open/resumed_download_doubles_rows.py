"""Promise: each row of an object at s3:// is saved once.

Trigger: the download breaks half-way, and the store, or a proxy before it, answers the request for the
rest with 200 and the whole object, as HTTP allows.
Right: 10,000 rows, or an error that saves nothing. The control's store answers with 206 and the rest.
"""

import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from _load import CONTROL, bench

BODY = "".join(f'{{"n":{n:9}}}\n' for n in range(10_000)).encode()


class Store(BaseHTTPRequestHandler):
    has_broken = False

    def do_GET(self):
        wanted = self.headers["Range"] if CONTROL else None
        start = int(wanted.removeprefix("bytes=").split("-")[0]) if wanted else 0
        self.send_response(206 if wanted else 200)
        if wanted:
            self.send_header("Content-Range", f"bytes {start}-{len(BODY) - 1}/{len(BODY)}")
        self.send_header("Content-Length", str(len(BODY) - start))
        self.send_header("ETag", '"one"')
        self.send_header("Last-Modified", "Tue, 05 Jan 2027 12:00:00 GMT")
        self.end_headers()
        is_whole, Store.has_broken = Store.has_broken, True
        self.wfile.write(BODY[start:] if is_whole else BODY[: 64 << 10])


with bench("each row is there once") as b:
    store = ThreadingHTTPServer(("127.0.0.1", 0), Store)
    threading.Thread(target=store.serve_forever, daemon=True).start()
    for name in [it for it in os.environ if it.startswith("AWS_") or "_proxy" in it.lower()]:
        del os.environ[name]
    os.environ.update(
        AWS_ENDPOINT=f"http://127.0.0.1:{store.server_port}",
        AWS_ACCESS_KEY_ID="a",
        AWS_SECRET_ACCESS_KEY="b",
    )
    b.sql("CREATE TABLE t (n int)")
    failed = b.run("load", "t", "s3://bucket/a.jsonl")
    b.expect("rows", b.count("t"), 0 if failed else 10_000)
