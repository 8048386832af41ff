"""A failing view heals when its row is corrected (V7), and one with a retention drops late changes (V11).

Trigger: a row that the view's expression cannot take has no partner in the join, and expires. Then its
partner is inserted. No fault. In the control the partner comes before the row expires.
Expected: the view never fails, or the DELETE finds the row and heals it.
Comes: the view gives 22012 while its query runs, and the DELETE finds no row.

Known issue (Materialized views): A row that a join's expression cannot take, such as a zero
divisor, may expire before it has a match. It then [fails the view when the match arrives], and can
no longer be corrected. Guard such expressions, as with `nullif`. Afterwards, delete the match, or
replace the view `WITH (forget_expired)`.
"""

import sys
import time

import psycopg

from lab import Cluster

KEEP = "WITH (time_column = 'ts', retention = '2 seconds')"
QUERY = "SELECT ts, site, kwh / hours AS kw FROM readings JOIN meters USING (meter)"
PARTNER = "INSERT INTO meters VALUES (4, 1)"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:

    def counts():
        found = {}
        for name, source in ("plain", "plain"), ("kept", "kept"), ("query", f"({QUERY}) q"):
            try:
                found[name] = db.execute(f"SELECT count(kw) FROM {source}").fetchone()[0]
            except psycopg.Error as error:
                found[name] = error.sqlstate
        return found

    db.execute(f"CREATE TABLE readings (ts timestamptz, meter int, kwh int, hours int) {KEEP}")
    db.execute("CREATE TABLE meters (meter int PRIMARY KEY, site int)")
    db.execute(f"CREATE MATERIALIZED VIEW plain AS {QUERY}")
    db.execute(f"CREATE MATERIALIZED VIEW kept {KEEP} AS {QUERY}")
    db.execute("INSERT INTO readings VALUES (now() + interval '1 second', 4, 5, 0)")
    if "--control" in sys.argv:
        db.execute(PARTNER)
    time.sleep(6)
    db.execute(PARTNER)
    print("with the partner:", counts())
    deleted = db.execute("DELETE FROM readings WHERE hours = 0").rowcount
    time.sleep(3)
    found = counts()
    db.execute("DELETE FROM meters")
    print("without it:", counts())
    db.execute(PARTNER)
    print("with it again:", counts())
is_bug = any(found.values())
print("BUG:" if is_bug else "HOLDS:", f"expected no rows after DELETE {deleted}, got {found}")
sys.exit(is_bug)
