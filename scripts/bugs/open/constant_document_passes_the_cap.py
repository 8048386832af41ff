"""A statement that gives one document to many rows stays within --memory.

Trigger: a jsonb of 200 kB goes to 50,000 rows, by a scalar subquery, by a window's `first_value`,
or as the default of an added column.
Expected: an answer, or 53200, at 1GiB. The node is killed at twice its cap.
Control: the document is a text.
"""

import json

from _cap import IS_CONTROL, within_cap

TYPE = "text" if IS_CONTROL else "jsonb"
CONFIG = json.dumps({f"setting_{i:05}": 1 for i in range(10_000)})
SETUP = [
    f"CREATE TABLE t (i int, config {TYPE})",
    "INSERT INTO t SELECT generate_series(1, 49999)",
    f"INSERT INTO t VALUES (0, '{CONFIG}')",
    f"ALTER TABLE t ADD COLUMN added {TYPE} DEFAULT '{CONFIG}'",
]
QUERIES = {
    "subquery": "SELECT count(coalesce(config, (SELECT config FROM t WHERE i = 0))) FROM t",
    "first_value": "SELECT count(f) FROM (SELECT first_value(config) OVER (ORDER BY i) f FROM t) w",
    "added column": "SELECT count(added) FROM t",
}
within_cap([(name, SETUP, sql, [(50000,), "53200"]) for name, sql in QUERIES.items()])
