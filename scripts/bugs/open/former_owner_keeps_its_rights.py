"""A role still reads and writes a table after OWNER TO or REASSIGN OWNED has taken it away.

Promise: OWNER TO, REASSIGN OWNED and ON ALL TABLES work as in PostgreSQL.
Trigger: the owner was also named in a GRANT ALL ON ALL TABLES, as set-up scripts do.
Right: as in PostgreSQL 15, the old owner's grants pass to the new one, so it gets 42501.
Control: there is no GRANT.
Cause: only `owner` is changed, and the old owner's entry in `privileges` stays
(crates/catalog/src/access/change.rs:384, :395).
"""

import sys

import psycopg

from lab import Cluster

CONTROL = "--control" in sys.argv
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE ROLE heir")
    for role, handover in [
        ("ann", "ALTER TABLE ann.pay OWNER TO heir"),
        ("bob", "REASSIGN OWNED BY bob TO heir"),
    ]:
        db.execute(f"CREATE USER {role} PASSWORD 'secret'")
        db.execute(f"CREATE SCHEMA {role}")
        db.execute(f"CREATE TABLE {role}.pay (amount int)")
        db.execute(f"ALTER TABLE {role}.pay OWNER TO {role}")
        if not CONTROL:
            db.execute(f"GRANT ALL ON ALL TABLES IN SCHEMA {role} TO {role}")
        db.execute(handover)
        db.execute(f"INSERT INTO {role}.pay VALUES (1)")
        with cluster.connect(user=role, password="secret") as former:
            for verb in ("SELECT *", "DELETE"):
                try:
                    former.execute(f"{verb} FROM {role}.pay")
                except psycopg.errors.InsufficientPrivilege:
                    continue
                wrong.append(f"expected 42501, but {verb} works after {handover}")
if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: the former owners are refused")
