"""Clients that send long texts get 53200, although the memory for planning keeps coming free.

Promise: work waits for memory, and is refused only if there is none.
Trigger: 150 clients at once each send a text of 5 kB, which waits for 50 epochs.
Expected: all run, one lot after the other.
Comes: a text keeps the memory for all of its statements until the last has run. The others wait for
it in no order, and give up after 10 s. The control has 20 clients.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg

from lab import Cluster

CLIENTS = 20 if "--control" in sys.argv else 150
TEXT = f"FLUSH; SELECT {', '.join(['1000'] * 16)};" * 50


def is_refused(db):
    try:
        db.execute(TEXT)
    except psycopg.errors.OutOfMemory:
        return True
    return False


with Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster, ThreadPoolExecutor(CLIENTS) as pool:
    refused = sum(pool.map(is_refused, [cluster.connect(1) for _ in range(CLIENTS)]))

if refused:
    print(f"BUG: expected all {CLIENTS} texts to run; got 53200 for {refused}")
    sys.exit(1)
print(f"HOLDS: all {CLIENTS} texts ran")
