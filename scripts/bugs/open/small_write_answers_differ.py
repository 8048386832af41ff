"""A few writes and definitions give another answer than PostgreSQL.

Promise: ON CONFLICT, defaults, constraints and paths work as in PostgreSQL.
Trigger and right result: see each case. Its answer is PostgreSQL 15's.
Control: each case has one part replaced by a spelling with the same answer.
"""

from cases import Case, judge

judge(
    [
        "CREATE TABLE spelled (id numeric PRIMARY KEY, v int); INSERT INTO spelled VALUES (1.0, 1)",
        "CREATE TABLE peaks (id int PRIMARY KEY, v int CHECK (v > 0)); INSERT INTO peaks VALUES (1, 1)",
        "CREATE TABLE rates (id int, rate numeric(4,1) DEFAULT 1 / 3.0)",
        "CREATE TABLE staged AS SELECT 1 AS id",
        "CREATE TABLE limits (kw int)",
        "SET LOCAL TIME ZONE 'Asia/Tokyo'; CREATE TABLE days (ts timestamptz, day date CHECK (day = ts::date));"
        "CREATE TABLE periods (start timestamptz DEFAULT date '2020-01-01')",
        "CREATE SCHEMA app; CREATE TABLE app.t AS SELECT 1 AS x",
    ],
    [
        Case(
            "RETURNING gives a key that is not the stored one",
            "INSERT INTO spelled VALUES (1.000, 5) ON CONFLICT (id) DO UPDATE SET v = excluded.v RETURNING *",
            ("excluded.v", "excluded.v + 0"),
            "1.0|5",
        ),
        Case(
            "a conditional DO UPDATE meets its own row",
            "INSERT INTO peaks VALUES (1, 5), (1, 1) ON CONFLICT (id) DO UPDATE SET v = excluded.v"
            " WHERE excluded.v <> peaks.v",
            ("(1, 1)", "(1, 2)"),
            "21000",
        ),
        Case(
            "a conflicting row is not checked",
            "INSERT INTO peaks VALUES (1, -5) ON CONFLICT DO NOTHING",
            ("(1, -5)", "(2, -5)"),
            "23514",
        ),
        Case(
            "a default keeps the rounding of its old type",
            "ALTER TABLE rates ALTER rate TYPE numeric(10,4); INSERT INTO rates VALUES (1) RETURNING rate",
            ("numeric(10,4)", "numeric(10,4), ALTER rate SET DEFAULT 1 / 3.0"),
            "0.3333",
        ),
        Case(
            "a new constraint is tested on truncated rows",
            "BEGIN; TRUNCATE staged; ALTER TABLE staged ADD site int NOT NULL; COMMIT",
            ("BEGIN; TRUNCATE staged", "TRUNCATE staged; BEGIN"),
            "",
        ),
        Case(
            "a check runs in its creator's zone",
            "INSERT INTO days VALUES ('2020-12-31 20:00Z', '2021-01-01')",
            ("20:00Z", "10:00Z"),
            "23514",
        ),
        Case(
            "a default is converted in its creator's zone",
            "INSERT INTO periods VALUES (DEFAULT) RETURNING start",
            ("DEFAULT", "date '2020-01-01'"),
            "2020-01-01 00:00:00+00",
        ),
        Case(
            "an ALTER's drops do not come first",
            "ALTER TABLE limits ADD CONSTRAINT c CHECK (kw > 0), DROP CONSTRAINT IF EXISTS c; INSERT INTO limits VALUES (-1)",
            ("EXISTS c", "EXISTS d"),
            "23514",
        ),
        Case(
            "a quoted path is split at its comma",
            "SET search_path = 'app, public'; SELECT x FROM t",
            ("'app, public'", "'app public'"),
            "42P01",
        ),
    ],
)
