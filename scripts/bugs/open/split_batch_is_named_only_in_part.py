"""A lone `SET write_id` names only the first row of a batch that its driver splits.

Promise: a named write that is sent again until it succeeds counts once.
Trigger: psycopg2, with autocommit on, sends `SET write_id` and an `executemany`. The client fails after
10 of 30 rows, and sends all again.
Right: 30 rows.
Control: SET LOCAL, with autocommit off.

Known issue (Writes): Under a lone `SET write_id`, a batch that its driver splits [cannot be
finished by a repeat]. Use `SET LOCAL`.
"""

import contextlib
import sys

import psycopg2
from _keep import CONTROL, ask, run, verdict

from lab import Cluster


def rows(fails_at):
    for n in range(30):
        if n == fails_at:
            raise OSError("the client's input has failed")
        yield (n,)


with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    run(db, "CREATE TABLE t (n int)")
    for fails_at in (10, None, None):
        with (
            contextlib.closing(psycopg2.connect(cluster.url())) as client,
            contextlib.suppress(OSError, psycopg2.DatabaseError),
        ):
            client.autocommit = not CONTROL
            (cursor := client.cursor()).execute(f"SET {'LOCAL' * CONTROL} write_id = 'job:1'")
            cursor.executemany("INSERT INTO t VALUES (%s)", rows(fails_at))
            client.commit()
    run(db, "FLUSH")
    count, different = ask(db, "SELECT count(*), count(DISTINCT n) FROM t").split("|")
outcome = f"three tries of 30 rows left {count}, of which {different} differ"
verdict({count, different} != {"30"} and outcome, outcome)
