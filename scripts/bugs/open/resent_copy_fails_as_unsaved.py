"""A saved COPY that is sent again under its name gets 23514 once one of its rows has expired.

Promise: A repeat succeeds or says that its name was saved. It never fails as if unsaved.
Trigger: a named COPY into a keyed table with a retention has a row that is about to expire, as from a
meter that was away for long. It is sent again five seconds later, as after a lost answer.
Right: the second try is a repeat, or gets 55000.
Control: the same rows are sent by INSERT.
"""

import sys
import time
from datetime import timedelta

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute(
        "CREATE TABLE reads (meter int, ts timestamptz, PRIMARY KEY (meter, ts))"
        " WITH (time_column = 'ts', retention = '1 hour')"
    )
    (now,) = db.execute("SELECT now()").fetchone()
    rows = [(1, now - timedelta(seconds=3597)), (1, now)]

    def send() -> str:
        try:
            with db.transaction():
                db.execute("SET LOCAL write_id = 'meter-1:1'")
                if "--control" in sys.argv:
                    db.execute("INSERT INTO reads VALUES (%s, %s), (%s, %s)", rows[0] + rows[1])
                else:
                    with db.cursor().copy("COPY reads FROM STDIN") as copy:
                        for row in rows:
                            copy.write_row(row)
        except psycopg.Error as error:
            print(error)
            return error.sqlstate
        is_repeat = db.execute("SHOW last_write_was_repeat").fetchone() == ("on",)
        return "a repeat" if is_repeat else "saved"

    assert send() == "saved"
    time.sleep(5)
    db.execute("FLUSH")
    second = send()
if second not in ("a repeat", "55000"):
    print(f"BUG: expected the second try of a saved write to be a repeat, got {second}")
    sys.exit(1)
print(f"HOLDS: the second try was {second}")
