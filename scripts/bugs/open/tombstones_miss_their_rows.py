"""Promise: a tombstone deletes its row, if its key has the primary key's fields or the text of its one column.

Trigger: keys whose text is a GUID in braces, is empty, or has double quotes around it; and a key with
the primary key's fields for a source of CSV.
Right: exactly those rows go.
Control: plain keys, and a source of JSON.
"""

import sys

from _kafka import Kafka, caught_up, verdict

import lab

CONTROL = "--control" in sys.argv
GONE = ["a", "b", "c"] if CONTROL else ["{3F2504E0-4F89-11D3-9A0C-0305E82C3301}", "", '"north"']

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    kafka.topic("one")
    kafka.send("one", [(id, {"id": id}) for id in [*GONE, "north"]] + [(id, None) for id in GONE])
    db.execute("CREATE TABLE one (id text PRIMARY KEY)")
    db.execute("CREATE SOURCE one INTO one FROM " + kafka.options("one"))
    kafka.topic("two")
    key = {"a": 1, "b": 2}
    kafka.send("two", [(key, key if CONTROL else "1,2"), (key, None)])
    db.execute("CREATE TABLE two (a int, b int, PRIMARY KEY (a, b))")
    db.execute(
        "CREATE SOURCE two INTO two FROM " + kafka.options("two", "json" if CONTROL else "csv")
    )
    assert caught_up(db, "one") and caught_up(db, "two")
    rows = db.execute("SELECT * FROM one").fetchall() + db.execute("SELECT * FROM two").fetchall()

verdict(
    rows != [("north",)] and f"expected only the row north, got {rows}",
    "only the row north is left",
)
