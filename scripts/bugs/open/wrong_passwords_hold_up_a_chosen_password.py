"""Wrong passwords from the administrator's address keep it out, if a person chose its password.

Promise: the administrator can log in with the right password.
Trigger: 12 clients keep trying a stale password from that address, as all do behind a proxy.
Right: five logins with the right password all succeed.
Control: the password is random, as the manual advises.

Known issue (Security): Wrong passwords from the administrator's address [can hold up its login], if
a person chose its password. Use `openssl rand -hex 16`.
"""

import base64
import contextlib
import http.client
import sys
import threading
import time

import psycopg
from _keep import CONTROL, verdict

from lab import Cluster


def retry():
    headers = {"authorization": "Basic " + base64.b64encode(b"tidemark:stale").decode()}
    while not done.wait(0.1):
        client = http.client.HTTPConnection(cluster.nodes[1].host, 8433, 20)
        with contextlib.closing(client), contextlib.suppress(OSError):
            client.request("GET", "/status", headers=headers)
            client.getresponse().read()


cluster, done, refusal = Cluster(sys.argv[1], nodes=1), threading.Event(), None
if not CONTROL:
    cluster.password = "Harbour-lights-at-7"
    (cluster.folder / "password").write_text(cluster.password)
with cluster:
    cluster.connect().close()
    for _ in range(12):
        threading.Thread(target=retry, daemon=True).start()
    time.sleep(4)
    try:
        for _ in range(5):
            cluster.connect().close()
            time.sleep(0.37)
    except psycopg.OperationalError as error:
        refusal = str(error).split("FATAL:")[-1].strip()
    done.set()
verdict(refusal and f"the right password got: {refusal}", "all five logins succeeded")
