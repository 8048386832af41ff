"""Until an upgrade is finished, DROP TABLE can take a table that another client has just renamed.

Promise: DROP acts on the table that has the name when it takes effect.
Trigger: all nodes run this release, but the upgrade from 0.4.0 is not finished. One connection drops
`staging`, alone or in a block, while another renames it to `live`. Others create a table in a schema
that is being dropped.
Right: only one of them succeeds.
Control: the upgrade is finished first.
Needs BINARY_0_4.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from _change import restart_all
from _keep import CONTROL, ask, run, verdict
from _upgrade import finish_upgrade

from lab import Cluster

RENAME = "CREATE TABLE a# AS SELECT 1 AS v", "ALTER TABLE a# RENAME TO b#"
SCHEMA = "CREATE SCHEMA a#", "DROP SCHEMA a#"
RACES = [
    (*RENAME, "DROP TABLE a#"),
    (*RENAME, "DROP TABLE a#; CREATE TABLE c# (v int)"),
    (*SCHEMA, "CREATE TABLE a#.t (v int)"),
    (*SCHEMA, "CREATE TABLE a#.t AS SELECT 1 AS v"),
]
with Cluster(os.environ["BINARY_0_4"]) as cluster, ThreadPoolExecutor(2) as pool:
    run(cluster.connect(), "ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    finish_upgrade(cluster) if CONTROL else restart_all(cluster, sys.argv[1])
    dbs, faults = [cluster.connect(1), cluster.connect(2)], {}
    for n, (delay_ms, race) in enumerate(product(range(-20, 30), RACES)):
        setup, *rivals = (sql.replace("#", str(n)) for sql in race)
        run(dbs[0], setup)
        sent = []
        for db, sql in list(zip(dbs, rivals, strict=True))[:: -1 if delay_ms < 0 else 1]:
            sent.append(pool.submit(ask, db, sql))
            time.sleep(abs(delay_ms) / 1000)
        errors = [it.result().startswith("ERROR") for it in sent]
        if sum(errors) != 1:
            faults[race] = f"{rivals} gave {[it.result() for it in sent]}"
verdict("; ".join(faults.values()), "one of the two succeeded in each race")
