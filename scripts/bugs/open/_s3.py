"""A SeaweedFS server inside the lab's own network. Nodes and commands find it by the AWS_ variables."""

import contextlib
import json
import os
import secrets
import shutil
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from pyarrow import fs

import lab

HOST, PORT = "192.0.2.254", 8333


@contextlib.contextmanager
def store():
    """Gives the server's process. It has the bucket `lab`."""
    lab.isolate()
    folder, secret = Path(tempfile.mkdtemp(prefix="tidemark-s3-")), secrets.token_hex(16)
    for name in [it for it in os.environ if it.startswith("AWS_") or "_proxy" in it.lower()]:
        del os.environ[name]
    endpoint = f"http://{HOST}:{PORT}"
    os.environ.update(AWS_ACCESS_KEY_ID="lab", AWS_SECRET_ACCESS_KEY=secret, AWS_ENDPOINT=endpoint)
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

    who = {
        "name": "lab",
        "credentials": [{"accessKey": "lab", "secretKey": secret}],
        "actions": ["Admin"],
    }
    (folder / "keys.json").write_text(json.dumps({"identities": [who]}))
    # The server names sockets in /tmp after these ports, so they must differ from other servers'.
    base = 20000 + secrets.randbelow(10000)
    grpc = {part: base + n for n, part in enumerate(["s3", "master", "volume", "filer"])}
    flags = f"""server -dir=. -ip={HOST} -ip.bind={HOST} -s3 -s3.port={PORT} -s3.config=keys.json
        -s3.port.iceberg=0 -master.telemetry=false -master.volumeSizeLimitMB=200 -volume.max=100
        -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock""".split()
    flags += [f"-{part}.port.grpc={port}" for part, port in grpc.items()]
    with open(folder / "log", "w") as log:
        server = subprocess.Popen([os.environ["WEED"], *flags], cwd=folder, stdout=log, stderr=log)
    try:
        files = fs.S3FileSystem(
            access_key="lab",
            secret_key=secret,
            region="us-east-1",
            endpoint_override=endpoint,
            allow_bucket_creation=True,
        )
        deadline = time.monotonic() + 90
        while True:
            try:
                socket.create_connection((HOST, PORT)).close()
                files.create_dir("lab")
                for n in range(3):
                    with files.open_output_stream(f"lab/probe{n}") as probe:
                        probe.write(bytes(1 << 20))
                break
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.3)
        server.files = files
        yield server
    finally:
        server.kill()
        server.wait()
        shutil.rmtree(folder, ignore_errors=True)
        for part, port in grpc.items():
            Path(f"/tmp/seaweedfs-{part}-grpc-{port}.sock").unlink(missing_ok=True)
