"""Nothing commits in part. After 40003 all of a block takes effect or none, and one query is one
transaction.

Triggers: (1) a block creates a table, writes a row, and creates a view that passes its
state_limit while it is filled. (2) Outside a block, one query has CREATE TABLE and an INSERT
that fails.
Expected: all or nothing, each time. Got: (1) the table and its row without the view; (2) the
table.
Control: the view has no limit, and the query's statements are between BEGIN and COMMIT.
"""

import sys

import psycopg

from lab import Cluster

is_control = "--control" in sys.argv


def attempt(sql):
    try:
        db.execute(sql)
    except psycopg.Error as error:
        db.execute("ROLLBACK")
        return error.sqlstate


with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (site int, kw int)")
    db.execute("INSERT INTO readings SELECT g, g FROM generate_series(1, 600000) g")
    limit = "" if is_control else "WITH (state_limit = '64KiB')"
    code = attempt(
        "BEGIN; CREATE TABLE versions (n int); INSERT INTO versions VALUES (2); "
        f"CREATE MATERIALIZED VIEW copied {limit} AS SELECT * FROM readings; COMMIT"
    )
    query = "CREATE TABLE sites (id int NOT NULL); INSERT INTO sites VALUES (NULL)"
    attempt(f"BEGIN; {query}; COMMIT" if is_control else query)
    db.execute("FLUSH")
    exists = {
        name: attempt(f"SELECT 1 FROM {name} LIMIT 1") != "42P01"
        for name in ("versions", "copied", "sites")
    }
if exists["versions"] != exists["copied"] or exists["sites"]:
    print(
        f"BUG: expected versions and copied both or neither, and no sites; got {exists}, after {code} from the block"
    )
    sys.exit(1)
print(f"HOLDS: {exists}")
