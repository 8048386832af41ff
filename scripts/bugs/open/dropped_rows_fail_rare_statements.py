"""A few statements and views fail on rows that do not decide their result.

Promise: accepted SQL means what it does in PostgreSQL.
Trigger: a join, LIMIT or test of `now()` drops the row on which an expression fails, or no outer
row asks for the key whose aggregate overflows.
Right: the answer for the other rows.
Control: as each case lists.

Known issue (Queries): A few statements and views [fail on rows that do not decide their result],
such as those that a join or `LIMIT` drops.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE wanted (id int PRIMARY KEY)",
    "CREATE TABLE doomed (id int PRIMARY KEY)",
    "INSERT INTO wanted VALUES (-1), (1)",
    "INSERT INTO doomed VALUES (1)",
    *(
        f"CREATE TABLE {it} (id int, body jsonb, ts timestamptz, kw float8)"
        for it in ("sound", "mixed")
    ),
    *(f"INSERT INTO {it} VALUES (1, '[1]', '2024-06-01', 2)" for it in ("sound", "mixed")),
    "INSERT INTO mixed VALUES (0, '{}', 'infinity', 1e308), (0, '{}', 'infinity', -1e308)",
    "CREATE TABLE leases (n int, ends text)",
    "INSERT INTO leases VALUES (0, '2000-01-01'), (1, '2999-01-01')",
    "FLUSH",
]
OF_MIXED_ROWS = {
    "delete": "DELETE FROM doomed USING mixed t, jsonb_array_elements(body) j"
    " WHERE t.id = doomed.id RETURNING doomed.id",
    "infinite time": "SELECT id FROM mixed JOIN wanted USING (id) WHERE extract(year FROM ts) = 2024",
    "limit": "SELECT jsonb_array_elements(body) FROM (SELECT * FROM mixed ORDER BY id DESC) s"
    " LIMIT 1",
    "unasked key": "CREATE MATERIALIZED VIEW spread AS SELECT id,"
    " (SELECT stddev_pop(kw) FROM mixed t WHERE t.id = wanted.id) FROM wanted;"
    " SELECT max(id) FROM spread",
}
GUARDED = (
    "CREATE MATERIALIZED VIEW guarded AS SELECT max((SELECT id FROM wanted WHERE id = 1 / n))"
    " FILTER (WHERE ends::timestamptz > now()) FROM leases; TABLE guarded"
)
CASES = [Case(name, it, ("mixed", "sound"), "1") for name, it in OF_MIXED_ROWS.items()]
judge(SETUP, [*CASES, Case("test of now", GUARDED, ("now()", "'2001-01-01'"), "1")])
