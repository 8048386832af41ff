"""Promise: a change of rights holds on every node once it has returned. Known from
journal/bugs/lease_outlasts_suspension.md: the lease rests on clocks.

Trigger: a node is frozen during a REVOKE, and wakes with both its clocks where they were, as a paused
virtual machine can. The role sends an INSERT to it after the REVOKE has returned.
Right: the INSERT fails.
Control: the node's clocks go on while it is frozen.
"""

import os
import sys
import time
from pathlib import Path
from unittest.mock import patch

from _roles import CONTROL, attempt, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1], memory="512MiB") as cluster:
    sleeper = next(n for n in (2, 3) if n != cluster.coordinator())
    cluster.kill(sleeper)
    clocks = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(cluster.nodes[sleeper].clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0",
    }
    with patch.dict(os.environ, clocks):
        cluster.start(sleeper)
    cluster.wait_whole()
    admin, behind = cluster.connect(1), 0.0
    users(admin, "ann")
    run(admin, "CREATE TABLE readings (is_after_revoke boolean)")
    for _ in range(5):
        run(admin, "GRANT INSERT ON readings TO ann")
        ann = login(cluster, "ann", sleeper)
        run(ann, "INSERT INTO readings VALUES (false)")
        cluster.pause(sleeper)
        paused = time.monotonic()
        time.sleep(3)
        run(admin, "REVOKE INSERT ON readings FROM ann")
        ann.pgconn.send_query(b"INSERT INTO readings VALUES (true)")
        if not CONTROL:
            behind += time.monotonic() - paused
            cluster.set_clock(sleeper, -round(behind, 3))
        time.sleep(0.05)
        cluster.resume(sleeper)
        time.sleep(4)
        run(admin, "FLUSH")
        [(saved,)] = attempt(admin, "SELECT count(*) FROM readings WHERE is_after_revoke")
        if saved:
            break
        cluster.wait_whole()
verdict(
    ["expected 42501, but an INSERT sent after the REVOKE had returned was saved"] * saved,
    "none of 5 such INSERTs was saved",
)
