"""An UPDATE that looks a new key up by a correlated subquery fails with 42803.

Promise: an UPDATE can change a key.
Trigger: `SET id = (SELECT new FROM moves WHERE old = meters.id)`.
Right: the rows are renumbered, as in PostgreSQL.
Control: the same with UPDATE ... FROM.
"""

from cases import Case, judge

LOOKUP = "new FROM moves WHERE old = meters.id"
judge(
    [
        "CREATE TABLE meters (id int PRIMARY KEY); INSERT INTO meters VALUES (1), (2)",
        "CREATE TABLE moves AS SELECT id AS old, id + 100 AS new FROM meters",
    ],
    [
        Case(
            "renumbering",
            f"UPDATE meters SET id = (SELECT {LOOKUP}); SELECT id FROM meters ORDER BY id",
            (f"(SELECT {LOOKUP})", LOOKUP),
            "101, 102",
        )
    ],
)
