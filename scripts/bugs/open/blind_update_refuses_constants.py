"""A role with only UPDATE cannot set a column to a negative number, a typed literal or DEFAULT.

Promise: an UPDATE needs no SELECT if it has no WHERE and sets only constants.
Trigger: the constants -1, DATE '2027-01-01', '2027-01-01'::date and DEFAULT.
Right: each succeeds.
Control: the constants 1 and '2027-01-01'.
Cause: `is_blind` knows only bare literals (crates/gateway/src/connection/rights.rs:234).
"""

import sys

import psycopg

from lab import Cluster

CONTROL = "--control" in sys.argv
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (n int, day date)")
    db.execute("CREATE USER ann PASSWORD 'secret'")
    db.execute("GRANT UPDATE ON t TO ann")
    settings = ["n = -1", "day = DATE '2027-01-01'", "day = '2027-01-01'::date", "n = DEFAULT"]
    with cluster.connect(user="ann", password="secret") as ann:
        for setting in ["n = 1", "day = '2027-01-01'"] if CONTROL else settings:
            try:
                ann.execute(f"UPDATE t SET {setting}")
            except psycopg.errors.InsufficientPrivilege:
                wrong.append(f"42501 for {setting}")
if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: constants need no SELECT")
