"""Promise: after a column is renamed, a source's records may keep its old name.

Trigger: the records have both `_id` and `id`, as MongoDB's do. One table renames `_id`. Another, which has no `_id`, renames `id`.
Right: later records fill the renamed columns.
Control: the first field is named `oid`.
"""

import sys

from _kafka import Kafka, caught_up, verdict

import lab

FIELD = "oid" if "--control" in sys.argv else "_id"

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    kafka.send("in", [{FIELD: "a", "id": 1}])
    db = cluster.connect()
    for table, columns in (("wide", f"{FIELD} text, id int"), ("narrow", "id int")):
        db.execute(f"CREATE TABLE {table} ({columns})")
        db.execute(f"CREATE SOURCE {table} INTO {table} FROM " + kafka.options("in"))
        assert caught_up(db, table)
    db.execute(f"ALTER TABLE wide RENAME COLUMN {FIELD} TO document")
    db.execute("ALTER TABLE narrow RENAME COLUMN id TO meter")
    kafka.send("in", [{FIELD: "b", "id": 2}])
    assert caught_up(db, "wide") and caught_up(db, "narrow")
    got = [
        db.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall() for table in ("wide", "narrow")
    ]
    rejects = db.execute(
        "SELECT source, error FROM wide_rejects UNION ALL SELECT source, error FROM narrow_rejects"
    ).fetchall()

expected = [[("a", 1), ("b", 2)], [(1,), (2,)]]
verdict(
    got != expected and f"expected {expected}, got {got} and the rejects {rejects}",
    "both renamed columns are filled",
)
