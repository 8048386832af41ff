"""A spooled UPDATE or DELETE of a keyed table whose rows keep expiring is run again without end.

Promise: UPDATE and DELETE of a keyed table take any number of rows, and no writer starves.
Promise: excuses only a statement of over about 20 s, and says that it ends in 40001.
Trigger: the table has a retention, a few of its rows expire each second, and the statement is large
enough to be spooled. One try takes about a second. Nobody else writes.
Right: both statements succeed within 45 s.
Control: the same rows, half an hour younger, so that none expires meanwhile.
"""

import sys
import time

import psycopg

from lab import Cluster

ROWS = 250_000
NOTE = " || ".join(f"md5((g * {n})::text)" for n in range(1, 6))
age_s = 1800 if "--control" in sys.argv else 3585

wrong = []
with Cluster(sys.argv[1], nodes=1, memory="1GiB") as cluster, cluster.connect() as db:
    db.execute(
        "CREATE TABLE reads (meter int, ts timestamptz, kwh int, note text, PRIMARY KEY (meter, ts))"
        " WITH (time_column = 'ts', retention = '1 hour')"
    )
    began = time.monotonic()
    db.execute(
        f"INSERT INTO reads SELECT g, now() - interval '{age_s} s' + g * interval '7 ms', 1, {NOTE}"
        f" FROM generate_series(1, {ROWS}) g"
    )
    time.sleep(max(0, began + 16 - time.monotonic()))
    db.execute("SET statement_timeout = '45s'")
    for statement, left in [
        ("UPDATE reads SET kwh = 2", "kwh <> 2"),
        ("DELETE FROM reads", "true"),
    ]:
        began = time.monotonic()
        try:
            outcome = db.execute(statement).statusmessage
        except psycopg.Error as error:
            outcome = error.sqlstate
        (count,) = db.execute(f"SELECT count(*) FROM reads WHERE {left}").fetchone()
        text = f"{statement.split()[0]} gave {outcome} after {time.monotonic() - began:.0f} s"
        print(text)
        if count:
            wrong.append(text)
if wrong:
    print(
        f"BUG: expected both statements to succeed on an idle cluster, but {', and '.join(wrong)}"
    )
    sys.exit(1)
print("HOLDS: both statements succeeded")
