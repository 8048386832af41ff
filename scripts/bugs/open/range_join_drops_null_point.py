"""Promise: a join on a period with open ends loses the rows whose point is NULL.

Trigger: `ON ... (lo IS NULL OR t >= lo) AND (hi IS NULL OR t < hi)` over integers, dates or timestamps,
a period whose two ends are NULL ("always valid"), and a row whose `t` is NULL. Both conditions are true.
Right: the pair is in the result, in queries, views and writes, as in PostgreSQL.
The control spells one bound so that the join does not search, with the same meaning.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE orders (id int PRIMARY KEY, item int, shipped date)",
    "CREATE TABLE kept (id int PRIMARY KEY, item int, shipped date)",
    "CREATE TABLE rates (item int, valid_from date, valid_to date, price int)",
    "INSERT INTO orders VALUES (1, 1, '2024-01-01'), (2, 1, NULL), (3, 2, NULL)",
    "INSERT INTO kept VALUES (1, 1, '2024-01-01'), (2, 1, NULL), (3, 2, NULL)",
    "INSERT INTO rates VALUES (1, NULL, NULL, 10), (2, '2020-01-01', NULL, 20)",
    "FLUSH",
]
ON = (
    "o.item = r.item AND (valid_from IS NULL OR shipped >= valid_from)"
    " AND (valid_to IS NULL OR shipped < valid_to)"
)
PLAIN = ("shipped < valid_to", "shipped + 0 < valid_to")
judge(
    SETUP,
    [
        Case(
            "join",
            f"SELECT id, price FROM orders o JOIN rates r ON {ON} ORDER BY 1",
            PLAIN,
            "1|10, 2|10",
        ),
        Case(
            "left join",
            f"SELECT id, price FROM orders o LEFT JOIN rates r ON {ON} ORDER BY 1",
            PLAIN,
            "1|10, 2|10, 3|NULL",
        ),
        Case(
            "view of a sum",
            f"CREATE MATERIALIZED VIEW bill AS SELECT id, price FROM orders o JOIN rates r ON {ON}; "
            "SELECT sum(price) FROM bill",
            PLAIN,
            "20",
        ),
        Case(
            "view with NOT EXISTS",
            "CREATE MATERIALIZED VIEW unpriced AS SELECT id FROM orders o"
            f" WHERE NOT EXISTS (SELECT FROM rates r WHERE {ON}); SELECT id FROM unpriced ORDER BY 1",
            PLAIN,
            "3",
        ),
        Case(
            "DELETE of the orders without a rate",
            f"DELETE FROM kept WHERE id NOT IN (SELECT id FROM kept o JOIN rates r ON {ON}); "
            "SELECT id FROM kept ORDER BY 1",
            PLAIN,
            "1, 2",
        ),
    ],
)
