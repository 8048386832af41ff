"""A failing or suspended view holds no other back, and what 8ad98c4 served within its memory is
still served.

Trigger: no fault. At `--memory 1GiB` twelve views keep min and max of a text, and a thirteenth
only counts rows. One row has a text of 2 MB. `--control` gives it 1 MB.
Expected: the count is 1 and the row can be deleted, as with 8ad98c4, which peaks at 217 MiB.
Comes: all thirteen are suspended (53400), RESUME of the count fails, and so does DELETE of the
row (55000).
"""

import sys

import psycopg

from lab import Cluster

size, got = 1_000_000 if "--control" in sys.argv else 2_000_000, []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE notes (id int, body text)")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM notes")
    for n in range(2, 14):
        db.execute(
            f"CREATE MATERIALIZED VIEW by_{n} AS SELECT id % {n} AS g, max(body), min(body) FROM notes GROUP BY 1"
        )
    db.execute(f"INSERT INTO notes VALUES (1, repeat('z', {size}))")
    for sql in ("SELECT * FROM total", "ALTER MATERIALIZED VIEW total RESUME", "DELETE FROM notes"):
        try:
            done = db.execute(sql)
            got.append(done.fetchone()[0] if done.description else "done")
        except psycopg.Error as error:
            got.append(error.sqlstate)
if got != [1, "done", "done"]:
    print(f"BUG: expected a count of 1, a RESUME and a DELETE, got {got}")
    sys.exit(1)
print("HOLDS: the views take the row")
