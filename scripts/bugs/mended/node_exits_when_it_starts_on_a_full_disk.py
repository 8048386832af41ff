"""A node that restarts on a disk without a free byte exits.

Promise: a full disk fails writes with 53100 until there is room, and nothing else (docs/promises.md).
Trigger: another program fills a stopped node's disk, and takes whatever the node frees as it starts.
Right: the node answers, and once there is room it catches up and can spill.
Control: the disk has room.
"""

import contextlib
import itertools
import os
import shutil
import signal
import sys

import psycopg
from _change import CONTROL, ask, until, verdict

from lab import Cluster


def answer(sql: str):
    with contextlib.suppress(psycopg.OperationalError), cluster.connect(3) as db:
        return ask(db, sql)


with Cluster(sys.argv[1], memory="256MiB", disk="1G") as cluster:
    node, db = cluster.nodes[3], cluster.connect()
    db.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n")
    for how in (signal.SIGKILL, signal.SIGTERM):
        cluster.kill(3, how=how)
        # The node would free these itself, and the other program would then take their room.
        for entry in (node.data / "scratch").iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        for reserve in node.data.glob("*.reserve"):
            reserve.unlink()
        (crumbs := node.folder / "crumbs").mkdir()
        with cluster.full_disks(*[3] * (not CONTROL)):
            with contextlib.suppress(OSError):
                for n in () if CONTROL else itertools.count():
                    with open(crumbs / str(n), "wb", 0) as crumb:
                        crumb.write(bytes(1024))
                        os.fsync(crumb.fileno())
            cluster.start(3)
            total = "SELECT sum(n) FROM t"
            if not until(lambda: not cluster.alive(3) or answer(total) == [(500500,)]):
                verdict([f"the node answers {answer(total)}"], "")
            if not cluster.alive(3):
                verdict([node.log.read_text().strip().splitlines()[-1]], "")
        shutil.rmtree(crumbs)
        cluster.wait_whole()
    keys = "SELECT md5(g::text) FROM generate_series(1, 1000000) g GROUP BY 1"
    got = answer(f"SELECT count(*) FROM ({keys}) keys")
    has_spilled = any((node.data / "scratch").glob("spill/*"))
verdict(
    [f"a large query gave {got}"] * (got != [(1000000,)]) + ["no spill"] * (not has_spilled),
    "the node answered on a full disk, and caught up",
)
