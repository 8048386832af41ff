"""A view that 0.2.0 left failing on the text 'infinity' fails for good after the upgrade.

Promise: A failing view heals in the epoch of the correction, and an upgrade loses
no history.
Trigger: a view casts a text to a date. In 0.2.0 a row has 'infinity', as PostgreSQL writes an open
end, and fails the view. The cluster is upgraded to this release, which reads that text.
Right: once the row is deleted, the view runs with its history, and holds its stream no longer.
Control: the bad text is 'never', which both releases refuse.
Needs BINARY_0_2.
"""

import sys

from _change import CONTROL, ask, old_binary, restart_all, until, verdict

from lab import Cluster

BAD = "never" if CONTROL else "infinity"
with Cluster(old_binary(), nodes=1) as cluster:
    db = cluster.connect()
    db.execute(
        "CREATE TABLE usage (ts timestamptz, valid_to text, kwh int)"
        " WITH (time_column = 'ts', retention = '7 days')"
    )
    db.execute(
        "CREATE MATERIALIZED VIEW total AS"
        " SELECT valid_to::date AS valid_to, sum(kwh) FROM usage GROUP BY 1"
    )
    db.execute(
        "INSERT INTO usage VALUES ('2000-01-01', '2030-01-01', 100), (now(), '2030-01-01', 2)"
    )
    db.execute("INSERT INTO usage VALUES (now(), %s, 5)", [BAD])
    assert isinstance(ask(db, "SELECT * FROM total"), str)

    restart_all(cluster, sys.argv[1])
    db = cluster.connect()
    db.execute("SET read_fenced = on")
    db.execute("DELETE FROM usage WHERE valid_to = %s", [BAD])
    read, right = "SELECT valid_to::text, sum FROM total", [("2030-01-01", 102)]
    until(lambda: ask(db, read) == right, 15)
    found = ask(db, read)
    print(*(line for line in cluster.command("status").stdout.splitlines() if "held" in line))
verdict(
    [f"expected {right} after the DELETE, got {found}"] * (found != right), "the view has healed"
)
