"""A large UPDATE, DELETE or TRUNCATE of a keyed table runs out of memory inside BEGIN.

Promise: UPDATE, DELETE and TRUNCATE of a keyed table take any number of rows.
Trigger: the statement is in a transaction block, as with most drivers' defaults, and has no WHERE or
one on the key alone. The table has 700,000 rows of two integers, and the node has 1GiB.
Right: each transaction commits, and the table has its effect.
Control: the same statements without BEGIN and COMMIT.
"""

import sys

import psycopg

from lab import Cluster

ROWS = 700_000
CASES = [
    (["UPDATE @ SET v = 2"], (ROWS, 2 * ROWS)),
    (["DELETE FROM @ WHERE id > 5"], (5, 5)),
    (["TRUNCATE @", "INSERT INTO @ VALUES (1, 7)"], (1, 7)),
]

wrong = []
with Cluster(sys.argv[1], nodes=1, memory="1GiB") as cluster:
    for number, (statements, expected) in enumerate(CASES):
        table = f"meters_{number}"
        with cluster.connect() as db:
            db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int)")
            db.execute(f"INSERT INTO {table} SELECT g, 1 FROM generate_series(1, {ROWS}) g")
            block = statements if "--control" in sys.argv else ["BEGIN", *statements, "COMMIT"]
            try:
                for statement in block:
                    db.execute(statement.replace("@", table))
                found = db.execute(f"SELECT count(*), sum(v) FROM {table}").fetchone()
            except psycopg.Error as error:
                print(f"{statement}: {error}")
                found = error.sqlstate
            if found != expected:
                wrong.append(f"{statements[0].split()[0]} gave {found}")
if wrong:
    print(f"BUG: expected changes of {ROWS} rows to commit, but {', '.join(wrong)}")
    sys.exit(1)
print(f"HOLDS: all {len(CASES)} changes of {ROWS} rows committed")
