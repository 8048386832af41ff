"""Promise: savepoints work as in PostgreSQL.

Trigger: JDBC reads 600 rows with a fetch size. Meanwhile it sets a savepoint, has a statement fail,
and rolls back to the savepoint.
Right: the result, which is older than the savepoint, goes on to its 600th row.
In the control the statement succeeds before the rollback.
"""

import sys

import _jdbc

from lab import Cluster

BODY = """db.setAutoCommit(false);
var query = db.createStatement();
query.setFetchSize(10);
var rows = query.executeQuery("SELECT generate_series(1, 600)");
int count = 0;
try {
  while (rows.next()) if (count++ == 5) {
    var point = db.setSavepoint();
    try { db.createStatement().execute("SELECT 1 / %d"); } catch (SQLException expected) {}
    db.rollback(point);
  }
  System.out.print(count + " rows");
} catch (SQLException error) { System.out.print(error.getSQLState() + " after " + count); }"""

with Cluster(sys.argv[1], nodes=1) as cluster:
    found = _jdbc.run(cluster, BODY % ("--control" in sys.argv))
if found != "600 rows":
    print(f"BUG: expected 600 rows, but got {found}")
    sys.exit(1)
print("HOLDS: all 600 rows came")
