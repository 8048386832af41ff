"""Promise: an ALTER TABLE takes a few epochs, and it is "a keyed table's writers" that wait for the
scan of a new constraint. A role with no right on a table cannot hold up its owner.

Trigger: a role whose only right is TEMPORARY adds a costly CHECK to its own temporary keyed table.
Meanwhile an administrator sets NOT NULL on an unrelated table of one row, again and again.
Right: none of those fails, or takes a third as long as the CHECK, which locks for half of its time.
Control: the role runs the same expression twice in a SELECT.
"""

import sys
import threading
import time

from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

PART = r"length(regexp_replace(repeat(md5((id + {})::text), 3), '(.)(.*?)([a-f]+)(.{{3,9}})z?', '\2', 'g'))"
COSTLY = " + ".join(map(PART.format, range(30))) + " >= 0"
with Cluster(sys.argv[1], nodes=1) as cluster:
    admin = cluster.connect()
    users(admin, "ann")
    run(
        admin,
        "GRANT TEMPORARY ON DATABASE tidemark TO ann",
        "CREATE TABLE small (x int)",
        "INSERT INTO small VALUES (1)",
    )
    ann = login(cluster, "ann")
    run(
        ann,
        "CREATE TEMP TABLE own (id int PRIMARY KEY)",
        "INSERT INTO own SELECT generate_series(1, 12000)",
    )
    sql = (
        f"SELECT count(*) FROM own WHERE {COSTLY};" * 2
        if CONTROL
        else f"ALTER TABLE own ADD CHECK ({COSTLY})"
    )
    work = threading.Thread(target=lambda: print(attempt(ann, sql)), daemon=True)
    began = time.monotonic()
    work.start()
    worst, errors, deadline = 0.0, set(), time.monotonic() + 240
    while work.is_alive() and time.monotonic() < deadline:
        start = time.monotonic()
        errors.add(code(attempt(admin, "ALTER TABLE small ALTER x SET NOT NULL")))
        worst = max(worst, time.monotonic() - start)
        run(admin, "ALTER TABLE small ALTER x DROP NOT NULL")
        time.sleep(0.5)
    took = time.monotonic() - began
errors.discard(None)
verdict(
    [
        f"an unrelated ALTER TABLE should take a few epochs, but took {worst:.1f} s; errors: {sorted(errors)}"
    ]
    * (worst > took / 3 or bool(errors)),
    f"the slowest took {worst:.1f} s",
)
