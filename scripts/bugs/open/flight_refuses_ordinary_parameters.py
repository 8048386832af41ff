"""A statement means the same over Flight SQL as over the PostgreSQL protocol.

Trigger: no fault. ADBC sends a Python integer to a function that takes an int, or a list to ANY.
The control sends the same with psycopg.
Expected: each statement's answer.
Comes: 42883, 42846 and 0A000.
"""

import sys

import psycopg
from adbc_driver_flightsql import dbapi

from lab import Cluster

CASES = [
    ("SELECT round(1.234, $1)::text", 2, "1.23"),
    ("SELECT left('abc', $1)", 2, "ab"),
    ("SELECT ntile($1) OVER ()", 2, 1),
    ("SELECT 1 = ANY($1)", [1, 2], True),
]
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster:
    login = {"username": "tidemark", "password": cluster.password}
    with (
        cluster.connect(cursor_factory=psycopg.RawCursor)
        if "--control" in sys.argv
        else dbapi.connect(f"grpc://{cluster.nodes[1].host}:9433", db_kwargs=login, autocommit=True)
    ) as db:
        for sql, value, expected in CASES:
            with db.cursor() as cursor:
                try:
                    cursor.execute(sql, (value,))
                    found = cursor.fetchall()
                except dbapi.Error as error:
                    found = str(error)[30:90]
            if found != [(expected,)]:
                wrong.append(f"{sql}: {found}")
if wrong:
    print(f"BUG: expected {len(CASES)} answers, got {wrong}")
    sys.exit(1)
print("HOLDS: all are answered")
