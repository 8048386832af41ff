"""Promise: with a function that gives rows in the list, a subquery's ORDER BY no longer orders the outer query.

Trigger: `SELECT unnest(a) FROM (SELECT ... ORDER BY ts DESC) s LIMIT n`, or an aggregate over that.
The same goes for jsonb_array_elements and generate_series, in queries and in views.
In a view, VALUES and a series lose their order likewise.
Right: the LIMIT takes the elements of the subquery's first rows, as in PostgreSQL (docs/queries.md).
The control repeats the ORDER BY in the outer query.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE posts (id int PRIMARY KEY, tags text[])",
    "INSERT INTO posts SELECT g, ARRAY['a' || g, 'b' || g] FROM generate_series(1, 200) g",
    "FLUSH",
]
NEWEST = "(SELECT * FROM posts ORDER BY id DESC) s /**/"
AGAIN = ("/**/", "ORDER BY id DESC")
judge(
    SETUP,
    [
        Case("LIMIT", f"SELECT unnest(tags) FROM {NEWEST} LIMIT 3", AGAIN, "a200, b200, a199"),
        Case(
            "JSON",
            f"SELECT jsonb_array_elements_text(to_jsonb(tags)) FROM {NEWEST} LIMIT 3",
            AGAIN,
            "a200, b200, a199",
        ),
        Case(
            "string_agg",
            f"SELECT left(string_agg(tag, ' '), 14) FROM (SELECT unnest(tags) AS tag FROM {NEWEST}) t",
            AGAIN,
            "a200 b200 a199",
        ),
        Case(
            "view",
            f"CREATE MATERIALIZED VIEW newest AS SELECT unnest(tags) AS tag FROM {NEWEST} LIMIT 3; "
            "SELECT tag FROM newest ORDER BY 1",
            AGAIN,
            "a199, a200, b200",
        ),
        Case(
            "view over a series",
            "CREATE MATERIALIZED VIEW listed AS SELECT id, unnest(ARRAY[1, 2]) AS n"
            " FROM generate_series(3, 1, -1) id /**/ LIMIT 2; SELECT * FROM listed ORDER BY 2",
            AGAIN,
            "3|1, 3|2",
        ),
    ],
)
