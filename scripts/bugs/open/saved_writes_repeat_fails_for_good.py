"""Promise: a write under a saved name succeeds, so it can be sent again until it does. Any error but 40003 means "not saved".

Trigger: a named write is saved, and is sent again as after a lost answer. Meanwhile its query's table
was dropped, its query came to fail (which holds today), or its own table was renamed.
Right: the repeat succeeds, and changes nothing. docs/clients.md admits `55000: this write_id was saved`.
Control: nothing happens between the tries.
"""

import sys

from _keep import CONTROL, ask, run, verdict

import lab

BETWEEN = [
    "DROP TABLE staging_0",
    "INSERT INTO staging_1 VALUES (0)",
    "ALTER TABLE t_2 RENAME TO old",
]
with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, wrong = cluster.connect(), []
    for n, between in enumerate(BETWEEN):
        write = f"SET LOCAL write_id = 'job:{n}'; INSERT INTO t_{n} SELECT 10 / v FROM staging_{n}"
        run(
            db,
            f"CREATE TABLE t_{n} (v int)",
            f"CREATE TABLE staging_{n} AS SELECT 1 AS v",
            write,
            *[between] * (not CONTROL),
        )
        tries = [ask(cluster.connect(), write) for _ in range(3)]
        print(between, "->", tries[-1])
        wrong += [f"{tries[-1][:11]} after {between}"] * tries[-1].startswith("ERROR")

verdict(wrong and "every repeat of a saved write gets " + "; ".join(wrong), "all repeats succeed")
