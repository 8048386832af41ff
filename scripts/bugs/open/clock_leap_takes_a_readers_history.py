"""Clocks that are ahead for a few seconds take rows out of a view's history for good.

Promise: If most clocks are over a minute ahead and are set right within a day, nothing is lost.
Trigger: a view with a retention also has a condition on now(), here to leave out readings that are
over a day old. A second view sums it up for good. The clocks are two days ahead for 12 s.
Right: once the clocks are right again, the total has all 40 readings, as the table does.
Control: the clocks stay right.
"""

import sys
import time

from lab import Cluster

with Cluster(sys.argv[1], clocks=True) as cluster, cluster.connect() as db:

    def set_clocks(ahead: int) -> None:
        for n in cluster.nodes:
            cluster.set_clock(n, ahead)
        for _ in range(200):
            db.execute("FLUSH")
            (now,) = db.execute("SELECT extract(epoch FROM now())::float8").fetchone()
            if abs(now - time.time() - ahead) < 30:
                return
            time.sleep(0.1)
        raise TimeoutError("now() does not follow the clocks")

    db.execute("CREATE TABLE readings (ts timestamptz, kwh int) WITH (time_column = 'ts')")
    db.execute(
        "CREATE MATERIALIZED VIEW recent WITH (time_column = 'second', retention = '1 hour') AS"
        " SELECT date_trunc('second', ts) AS second, sum(kwh) AS kwh FROM readings"
        " WHERE ts > now() - interval '1 day' GROUP BY 1"
    )
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(kwh)::int FROM recent")
    # One of them expires from `recent` each second, from five seconds on.
    db.execute(
        "INSERT INTO readings SELECT now() - interval '1 hour' + g * interval '1 s', 1"
        " FROM generate_series(6, 45) g"
    )
    assert db.execute("SELECT * FROM total").fetchone() == (40,)
    set_clocks(0 if "--control" in sys.argv else 2 * 86400)
    time.sleep(12)
    set_clocks(0)
    time.sleep(5)
    db.execute("FLUSH")
    total, stored = db.execute("SELECT *, (SELECT sum(kwh) FROM readings) FROM total").fetchone()
if (total, stored) != (40, 40):
    print(
        f"BUG: expected a total of 40 once the clocks were right, got {total}; the table has {stored}"
    )
    sys.exit(1)
print("HOLDS: the total has all 40 readings")
