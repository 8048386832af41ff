"""Promise: change events are applied to a keyed table.

Trigger: an update leaves a long array or hstore as it was, so Debezium sends its placeholder for it.
Right: the row keeps its value, whether or not the event is rejected.
Control: the column is a text.
"""

import json
import sys

from _kafka import Kafka, caught_up, verdict

import lab

MARK = "__debezium_unavailable_value"
CASES = [
    ("text[]", ["a"], [MARK]),
    ("int[]", [1], list(MARK.encode())),
    ("jsonb", "{}", json.dumps({MARK: MARK})),
]
CASES = [("text", "a", MARK)] if "--control" in sys.argv else CASES

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    db, seen = cluster.connect(), []
    db.execute(
        "CREATE TABLE t (id int PRIMARY KEY, "
        + ", ".join(f"c{n} {case[0]}" for n, case in enumerate(CASES))
        + ")"
    )
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"))
    for op, which in (("c", 1), ("u", 2)):
        kafka.send(
            "in",
            [{"op": op, "after": {"id": n, f"c{n}": case[which]}} for n, case in enumerate(CASES)],
        )
        assert caught_up(db, "s")
        seen.append(
            [
                db.execute(f"SELECT left(c{n}::text, 32) FROM t WHERE id = {n}").fetchone()[0]
                for n in range(len(CASES))
            ]
        )

verdict(seen[0] != seen[1] and f"{seen[0]} became {seen[1]}", "the values are kept")
