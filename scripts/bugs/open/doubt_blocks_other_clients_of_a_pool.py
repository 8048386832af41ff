"""Promise: SET LOCAL write_id is safe through PgBouncer.

Trigger: one client's named write gets 40003 while two nodes are frozen for a moment. As advised, it
sends it again until it succeeds. The pool has meanwhile given the first server connection to a reader.
Right: afterwards other clients' unnamed writes succeed.
The control freezes no node.
"""

import sys
import time

import psycopg
from _pool import pooled

from lab import Cluster

WRITE = "SET LOCAL write_id = 'loader:1'; INSERT INTO readings VALUES (1)"


def code(db, statement):
    try:
        db.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return "ok"


with Cluster(sys.argv[1]) as cluster, pooled(cluster, 2) as connect:
    loader, reader = connect(), connect()
    loader.execute("CREATE TABLE readings (n int)")
    frozen = [] if "--control" in sys.argv else [2, 3]
    loader.execute("BEGIN; SET LOCAL statement_timeout = 400; " + WRITE)
    for n in frozen:
        cluster.pause(n)
    first = code(loader, "COMMIT")
    for n in frozen:
        cluster.resume(n)
    assert not frozen or first == "40003", first
    cluster.wait_whole()
    with reader.transaction():
        assert any(code(loader, WRITE) == "ok" for _ in range(20))
    codes = []
    for _ in range(20):
        with connect() as other:
            codes.append(code(other, "INSERT INTO readings VALUES (2)"))
        time.sleep(0.25)
if set(codes) != {"ok"}:
    print(
        f"BUG: expected 20 new clients' writes to succeed, but {20 - codes.count('ok')} got {set(codes)}"
    )
    sys.exit(1)
print("HOLDS: 20 new clients could write")
