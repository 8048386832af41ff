"""A statement that PostgreSQL runs succeeds, or gets 0A000.

Trigger: no fault, only the statements below. Each control is a near statement without the bug.
Expected: what PostgreSQL 15 gives.
Comes: 34000, 22012 or 22001.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, code varchar(2))",
    "INSERT INTO t VALUES (1, 'a'), (2, 'b')",
]
CASES = [
    Case(
        "cursor after ROLLBACK TO",
        "BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id; SAVEPOINT s; SELECT 1 / 0;"
        " ROLLBACK TO s; FETCH 1 FROM c",
        ("1 / 0", "1"),
        "1",
    ),
    Case(
        "subquery beyond LIMIT",
        "SELECT (SELECT max(id) FROM t) / (2 - id) FROM (SELECT id FROM t ORDER BY id) s LIMIT 1",
        ("(2 - id)", "nullif(2 - id, 0)"),
        "2",
    ),
    *(
        Case(
            f"varchar through {name}",
            f"CREATE TABLE by_{name} AS SELECT {item} AS c FROM t;"
            f" INSERT INTO by_{name} VALUES ('long')",
            (" AS c", "::text AS c"),
            "",
        )
        for name, item in (
            ("case", "CASE WHEN id = 1 THEN code END"),
            ("nullif", "nullif(code, 'a')"),
            ("lag", "lag(code) OVER (ORDER BY id)"),
        )
    ),
]
judge(SETUP, CASES)
