"""Two lost conflicts make a keyed table serve its expired rows to everyone, for up to a minute.

Promise: queries no longer see a row once it has expired (R9, RT4). The manual has holds only for
views that fail, lag or fill, and this table has no view.
Trigger: a connection gets 40001 twice, 15 s apart, each time in a block of a few milliseconds, and
then closes.
Right: 10 s later, a table with a retention of 3 s has no row that old.
Control: it loses only one conflict.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

from lab import Cluster

UPDATE = "UPDATE t SET v = v + 1 WHERE id = 1"


def lose():
    run(db, "BEGIN", UPDATE)
    run(other, UPDATE)
    assert "40001" in ask(db, "COMMIT")


with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as other:
    run(
        other,
        "CREATE TABLE t (id int, ts timestamptz, v int, PRIMARY KEY (id, ts)) "
        "WITH (time_column = 'ts', retention = '3 s')",
        "INSERT INTO t VALUES (1, now() + interval '1 hour', 0)",
    )
    with cluster.connect() as db:
        if not CONTROL:
            lose()
        time.sleep(15)
        lose()
    run(other, "INSERT INTO t VALUES (2, now(), 0)")
    time.sleep(10)
    ages = ask(other, "SELECT now() - ts FROM t WHERE id = 2")
verdict(ages and f"a row of age {ages} is served under a retention of 3 s", "the row has expired")
