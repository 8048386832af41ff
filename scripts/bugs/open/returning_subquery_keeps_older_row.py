"""A subquery in RETURNING changes which row of a key an INSERT saves.

Promise: the last row of a key wins.
Trigger: an INSERT into a keyed table has several rows for a key, from VALUES or under ORDER BY. Its
RETURNING looks something up with a correlated subquery, IN or EXISTS.
Right: each meter keeps its newest reading: 30, 28 and 29.
Control: the same RETURNING without the subquery.
"""

from cases import Case, judge

LOOKUP = "(SELECT name FROM meters m WHERE m.id = meter)"
BY_VALUE = "(SELECT name FROM meters m WHERE m.id = kwh % 7)"
ORDERED = "SELECT meter, kwh FROM readings ORDER BY ts"
LISTED = "VALUES " + ", ".join(f"({n % 3}, {n})" for n in range(1, 31))


def case(name, source, subquery):
    text = (
        f"INSERT INTO latest {source} RETURNING {subquery}; SELECT kwh FROM latest ORDER BY meter"
    )
    return Case(name, text, (subquery, "meter"), "30, 28, 29")


judge(
    [
        "CREATE TABLE readings AS SELECT g AS ts, g % 3 AS meter, g AS kwh FROM generate_series(30, 1, -1) g",
        "CREATE TABLE meters (id int PRIMARY KEY, name text); INSERT INTO meters VALUES (0, 'a'), (1, 'b'), (2, 'c')",
        "CREATE TABLE latest (meter int PRIMARY KEY, kwh int)",
    ],
    [
        case("ORDER BY and a lookup", ORDERED, LOOKUP),
        case("ORDER BY and IN", ORDERED, "meter IN (SELECT id FROM meters)"),
        case("VALUES and a lookup", LISTED, BY_VALUE),
    ],
)
