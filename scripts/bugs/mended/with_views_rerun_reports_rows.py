"""A rerun of `restore --with-views` reports the backup's rows, though it only creates views.

Control: the table is dropped, so its rows do come back.
"""

import sys

from _change import CONTROL, count, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db, place = cluster.connect(), cluster.folder / "backup"
    db.execute("CREATE TABLE s (n int)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s")
    db.execute("INSERT INTO s VALUES (1), (2)")
    db.execute("FLUSH")
    cluster.command("backup", place).check_returncode()
    for sql in ("DROP TABLE s", "DROP TABLE s" if CONTROL else "TRUNCATE s"):
        db.execute("DROP MATERIALIZED VIEW v")
        db.execute(sql)
        done = cluster.command("restore", place, "--table", "s", "--with-views")
        done.check_returncode()
    rows, said = count(db, "s"), done.stdout.splitlines()[-1]
expected = "with 2 rows" if rows else "none of its rows"
verdict([f"the table has {rows} rows: {said}"] * (expected not in said), "the report is true")
