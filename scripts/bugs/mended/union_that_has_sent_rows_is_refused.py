"""A modest join gets 53200 beside other queries, if another branch of its union has sent many rows.

Promise: a query waits up to 30 s for memory that other statements hold.
Trigger: a cursor holds the node's memory for 3 s, and the union's first branch has over 64 KiB of rows.
Control: that branch has one row.
"""

import sys
import threading

from _change import CONTROL, ask, verdict

from lab import Cluster

FIRST, JOINED = 1 if CONTROL else 20_000, 300_000
SERIES = "generate_series(1::bigint, 1500000)"
QUERY = f"""SELECT generate_series(1::bigint, {FIRST})
    UNION ALL SELECT count(*) FROM t a JOIN t b ON a.v = b.w"""

with Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster:
    db, holder = cluster.connect(), cluster.connect()
    holder.execute(
        f"BEGIN; DECLARE c CURSOR FOR SELECT x < y FROM {SERIES} x, {SERIES} y; FETCH 1 FROM c"
    )
    db.execute("CREATE TABLE t (v int, w int)")
    db.execute(f"INSERT INTO t SELECT g, g FROM generate_series(1, {JOINED}) g")
    db.execute("FLUSH")
    (release := threading.Timer(3, holder.execute, ["ROLLBACK"])).start()
    answer = ask(db, QUERY)
    release.join()
is_right = len(answer) == FIRST + 1 and (JOINED,) in answer
verdict(
    [f"the union gives {answer!r:.80}"] * (not is_right), "the union waits, and has all its rows"
)
