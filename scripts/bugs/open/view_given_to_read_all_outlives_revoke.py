"""Once a role has lost the right to read a table, it cannot go on reading it through a view that
it made.

Trigger: a member of pg_read_all_data with CREATE makes a view of a table, grants it to PUBLIC,
and gives it to pg_read_all_data. An administrator then takes the member out, and revokes
CREATE.
Expected: the handover is refused (PostgreSQL wants the new owner to have CREATE on the schema),
or the read gets 42501.
Comes: the role reads rows that were written after the REVOKE. DROP OWNED BY it changes nothing.
With --control the role keeps the view.
"""

import sys

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect(1) as admin:
    admin.execute("CREATE TABLE salaries (name text, amount int)")
    admin.execute("CREATE USER analyst PASSWORD 'a long random text' IN ROLE pg_read_all_data")
    admin.execute("GRANT CREATE ON SCHEMA public TO analyst")
    analyst = cluster.connect(1, user="analyst", password="a long random text")
    analyst.execute("CREATE MATERIALIZED VIEW copied AS SELECT * FROM salaries")
    analyst.execute("GRANT SELECT ON copied TO PUBLIC")
    if "--control" not in sys.argv:
        try:
            analyst.execute("ALTER MATERIALIZED VIEW copied OWNER TO pg_read_all_data")
        except psycopg.Error as error:
            print("handover:", error.sqlstate, error)
    admin.execute("REVOKE pg_read_all_data FROM analyst")
    admin.execute("REVOKE CREATE ON SCHEMA public FROM analyst")
    try:
        admin.execute("DROP OWNED BY analyst")
    except psycopg.Error as error:
        print("DROP OWNED:", error.sqlstate, error)
    admin.execute("INSERT INTO salaries VALUES ('written later', 100)")
    admin.execute("FLUSH")
    try:
        got = analyst.execute("SELECT * FROM copied").fetchall()
    except psycopg.Error as error:
        got = error.sqlstate
if isinstance(got, list):
    print(f"BUG: expected 42501 after the REVOKE, got {got}")
    sys.exit(1)
print(f"HOLDS: the read got {got}")
