"""A write that is sent again under its name changes nothing, also as a batch of JDBC.

Trigger: no fault. With the driver's defaults a program sets a name, runs a batch of 1,000 INSERTs,
and sends both again, as after a lost answer. The control turns autocommit off.
Expected: 1,000 rows.
Comes: about 1,750, though the second try has the notice of a repeat.
"""

import os
import subprocess
import sys

from lab import Cluster

PROGRAM = """
import java.sql.*;

public class Batch {
  public static void main(String[] args) throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      try (var db = DriverManager.getConnection(args[0], "tidemark", args[1])) {
        db.setAutoCommit(args[2].equals("True"));
        db.createStatement().execute("SET write_id = 'loader:1'");
        var insert = db.prepareStatement("INSERT INTO t VALUES (?)");
        for (int n = 0; n < 1000; n++) {
          insert.setInt(1, n);
          insert.addBatch();
        }
        insert.executeBatch();
        System.out.println(insert.getWarnings());
        if (!db.getAutoCommit()) db.commit();
      }
    }
  }
}
"""
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (n int)")
    (source := cluster.folder / "Batch.java").write_text(PROGRAM)
    url = f"jdbc:postgresql://{cluster.nodes[1].host}:5433/tidemark"
    jar = os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar")
    java = ["java", "-cp", jar, str(source)]
    subprocess.run([*java, url, cluster.password, str("--control" not in sys.argv)], check=True)
    db.execute("FLUSH")
    found = db.execute("SELECT count(*) FROM t").fetchall()

if found != [(1000,)]:
    print(f"BUG: expected 1000 rows from two tries with one name, got {found[0][0]}")
    sys.exit(1)
print("HOLDS: the second try was a repeat")
