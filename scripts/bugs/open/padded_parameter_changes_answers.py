"""Q1: a value is PostgreSQL's or an error.

Trigger: 'a  ' is sent as bpchar, as JDBC's Types.CHAR does, where PostgreSQL does not cast it to text.
Expected: PostgreSQL's answers. Got: those for 'a'. Control: it is sent as varchar.
"""

import sys

from lab import Cluster

OID = 1043 if "--control" in sys.argv else 1042
WANTED = {
    "$1": b"a  ",
    "coalesce($1, '') LIKE 'a %'": b"t",
    "$1 IN ('a  ', 'b')": b"t",
}
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect(1) as db:
    ask = db.pgconn.exec_params
    got = {it: ask(f"SELECT {it}".encode(), [b"a  "], [OID]).get_value(0, 0) for it in WANTED}
if got != WANTED:
    print(f"BUG: expected {WANTED}, got {got}")
    sys.exit(1)
print("HOLDS: the answers are PostgreSQL's")
