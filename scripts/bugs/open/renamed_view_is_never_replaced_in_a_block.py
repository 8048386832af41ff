"""A transaction gets 40001, "another connection has altered", on every try, though it is alone.

Promise: and the meaning of 40001 (a conflict or a passing fault: try again).
Trigger: a plain view that was once renamed, as dbt does to each of its views, is replaced in a block.
Or a block creates a materialized view, renames its table, and reads the view.
Right: as in PostgreSQL, they succeed.
Control: the same without the renames.
"""

from cases import Case, judge

judge(
    ["CREATE TABLE t AS SELECT 1 AS a; CREATE TABLE u AS SELECT 1 AS a"],
    [
        Case(
            "replacing a renamed view",
            "CREATE VIEW draft AS SELECT a FROM t; ALTER VIEW draft RENAME TO p; "
            "BEGIN; CREATE OR REPLACE VIEW p AS SELECT a + 1 AS a FROM t; COMMIT",
            ("ALTER VIEW draft RENAME TO p", "CREATE VIEW p AS SELECT a FROM t"),
            "",
        ),
        Case(
            "reading a new view of a renamed table",
            "BEGIN; CREATE MATERIALIZED VIEW m AS SELECT sum(a) FROM u; ALTER TABLE u RENAME TO w; SELECT * FROM m",
            ("ALTER TABLE u RENAME TO w; ", ""),
            "1",
        ),
    ],
)
