"""Promise: a named write that is sent again until it succeeds counts once.

Trigger: a producer saves `meter-7:1`, never sees the answer, and is away for longer than `write_id_retention`
while others write. Then it sends it again. That setting is a second here, and an hour by default.
Names outlast it by almost four minutes, so this takes that long.
Right: one row; the second try is a repeat, or is refused. docs/promises.md admits that it is saved again.
Control: the producer is away for ten seconds.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

WRITE = "SET LOCAL write_id = 'meter-7:1'; INSERT INTO readings VALUES (7, 5)"
with lab.Cluster(sys.argv[1], nodes=1, init=("--regions", "1")) as cluster:
    run(db := cluster.connect(), "ALTER SYSTEM SET write_id_retention = '1 second'")
    run(db, "CREATE TABLE readings (meter int, kwh int)", "CREATE TABLE others (n int)", WRITE)
    for step in range(2 if CONTROL else 47):
        time.sleep(5)
        run(db, f"SET LOCAL write_id = 'other:{step}'; INSERT INTO others VALUES (1)")
    print(ask(db, WRITE))
    got = ask(db, "SELECT count(*) FROM readings")

verdict(got != "1" and f"one named write gave {got} rows", "one row")
