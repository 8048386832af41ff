"""After 10 wrong passwords for a name an address gets one try a second, and past 5 s no password
is checked.

Trigger: the role has logged in over HTTP before, as a dashboard does. One address sends some
requests without a password, then 400 wrong passwords at once, and then the right one.
Expected: 429 for the right one, as for all but about 15 of the wrong ones: it is the 401st
guess of that second.
Comes: 200, round after round. So a guesser learns of each of hundreds of passwords a second
whether it is right.
With --control the role has not logged in before.
"""

import base64
import collections
import socket
import sys
import time

from lab import Cluster

PASSWORD, GUESSES = "a long random text", 400


def send(link, login):
    header = (
        f"Authorization: Basic {base64.b64encode(login.encode()).decode()}\r\n" if login else ""
    )
    link.sendall(f"GET /status HTTP/1.1\r\nHost: {address[0]}:8433\r\n{header}\r\n".encode())


def status(link):
    with link:
        return int(link.recv(4096).split()[1])


with Cluster(sys.argv[1], nodes=1, memory="2GiB") as cluster, cluster.connect(1) as admin:
    address, outcomes = (cluster.nodes[1].host, 8433), []
    for role in ("first", "second", "third"):
        admin.execute(f"CREATE USER {role} PASSWORD '{PASSWORD}'")
        if "--control" not in sys.argv:
            send(link := socket.create_connection(address), f"{role}:{PASSWORD}")
            assert status(link) == 200
        logins = (
            [None] * 400 + [f"{role}:guess {n}" for n in range(GUESSES)] + [f"{role}:{PASSWORD}"]
        )
        links = [socket.create_connection(address) for _ in logins]
        time.sleep(0.5)
        for link, login in zip(links[:-1], logins, strict=False):
            send(link, login)
        time.sleep(0.05)
        send(links[-1], logins[-1])
        outcomes.append(status(links[-1]))
        print(
            "wrong:", dict(collections.Counter(map(status, links[400:-1]))), "right:", outcomes[-1]
        )
        [link.close() for link in links]
if 200 in outcomes:
    print(f"BUG: expected 429 for the password that follows {GUESSES} wrong ones, got {outcomes}")
    sys.exit(1)
print(f"HOLDS: the password that followed {GUESSES} wrong ones got {outcomes}")
