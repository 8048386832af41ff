"""A call's header `write_id` names the write in that call.

Trigger: no fault. A Flight session has set a name that no write has used, and begins a block.
`COMMIT; INSERT` comes with another name in its header, and the `INSERT` is sent again under that.
In the control the session sets no name.
Expected: one row.
Comes: two, as the first was saved under the session's name.
"""

import sys

from adbc_driver_flightsql import dbapi

from lab import Cluster

HEADER = "adbc.flight.sql.rpc.call_header.write_id"
CALLS = [
    *([] if "--control" in sys.argv else [("SET write_id = 'left:1'", "")]),
    ("BEGIN", ""),
    ("COMMIT; INSERT INTO t VALUES (1)", "p:1"),
    ("INSERT INTO t VALUES (1)", "p:1"),
]
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (n int)")
    login = {"username": "tidemark", "password": cluster.password}
    address = f"grpc://{cluster.nodes[1].host}:9433"
    with dbapi.connect(address, db_kwargs=login, autocommit=True) as flight:
        for sql, name in CALLS:
            with flight.cursor() as cursor:
                if name:
                    cursor.adbc_statement.set_options(**{HEADER: name})
                cursor.adbc_statement.set_sql_query(sql)
                cursor.adbc_statement.execute_update()
    db.execute("FLUSH")
    found = db.execute("TABLE t").fetchall()

if found != [(1,)]:
    print(f"BUG: expected one row from two calls with one name, got {found}")
    sys.exit(1)
print("HOLDS: the second call was a repeat")
