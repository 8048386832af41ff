"""A statement takes a value for each parameter in its text.

Trigger: no fault. The only parameter stands in a WITH query that nothing reads, and that calls a
function which Tidemark lacks. The client declares no types. The control calls one that it has.
Expected: 1, as in PostgreSQL 15, or 0A000.
Comes: 08P01, as the statement is said to require no parameters.
"""

import sys

from psycopg.pq import DiagnosticField

from lab import Cluster

FUNCTION = "greatest" if "--control" in sys.argv else "point"
QUERY = f"WITH unused AS (SELECT {FUNCTION}(1, 2), $1::int) SELECT 1"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    result = db.pgconn.exec_params(QUERY.encode(), [b"5"])
found = result.error_field(DiagnosticField.SQLSTATE) or result.get_value(0, 0)
if found not in (b"1", b"0A000"):
    print(f"BUG: expected 1 or 0A000, got {found!r}")
    sys.exit(1)
print(f"HOLDS: the statement gives {found!r}")
