"""A stand-in for an S3 store, inside the lab's own network. Commands find it by the AWS_ variables."""

import os
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl

import lab


class Store:
    """It has the bucket `b`. `is_listed`, `on_put`, `on_list` and `may_delete` can be replaced."""

    def __init__(store):
        lab.isolate()
        objects = store.objects = {}
        store.is_listed = store.may_delete = store.on_put = store.on_list = lambda *_: True
        store.ahead = 0

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def reply(self, body=b"", status=200):
                self.send_response(status)
                for header in (
                    ("Content-Length", len(body)),
                    ("ETag", '"e"'),
                    ("Last-Modified", self.date_time_string()),
                ):
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body)

            def body(self):
                return self.rfile.read(int(self.headers["Content-Length"]))

            def do_PUT(self):
                objects[self.path[3:]] = (self.body(), time.time() + store.ahead)
                store.on_put(self.path[3:])
                self.reply()

            def do_POST(self):
                keys = re.findall("<Key>(.*?)</Key>", self.body().decode())
                if not store.may_delete(keys):
                    return self.reply(status=504)
                for key in keys:
                    objects.pop(key, None)
                self.reply(
                    (
                        "<DeleteResult>"
                        + "".join(f"<Deleted><Key>{it}</Key></Deleted>" for it in keys)
                        + "</DeleteResult>"
                    ).encode()
                )
                return None

            def do_GET(self):
                path, _, query = self.path.partition("?")
                if not query:
                    return (
                        self.reply(objects[path[3:]][0])
                        if path[3:] in objects
                        else self.reply(status=404)
                    )
                asked, listed = dict(parse_qsl(query)), ""
                store.on_list(prefix := asked.get("prefix", ""))
                for key, (data, at) in sorted(objects.copy().items()):
                    if (
                        key.startswith(prefix)
                        and not ("delimiter" in asked and "/" in key[len(prefix) :])
                        and store.is_listed(key, time.time() - at)
                    ):
                        when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at))
                        listed += f"<Contents><Key>{key}</Key><Size>{len(data)}</Size><LastModified>{when}</LastModified></Contents>"
                self.reply(f"<ListBucketResult>{listed}</ListBucketResult>".encode())
                return None

        server = ThreadingHTTPServer(("192.0.2.254", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name in [it for it in os.environ if it.startswith("AWS_") or "_proxy" in it.lower()]:
            del os.environ[name]
        os.environ.update(
            AWS_ACCESS_KEY_ID="lab", AWS_SECRET_ACCESS_KEY="lab", AWS_EC2_METADATA_DISABLED="true"
        )
        os.environ["AWS_ENDPOINT"] = f"http://192.0.2.254:{server.server_port}"


def flaw(cluster, place):
    """What `restore --check` has against the newest backup."""
    done = lab.subprocess.run(
        [cluster.binary, "restore", "--check", place], capture_output=True, text=True, timeout=100
    )
    return done.stderr.strip() if done.returncode else ""
