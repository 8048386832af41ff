"""A cluster whose disks hold one large keyed table and little else."""

import os
import threading
import time

import psycopg

import lab

TEXT = " || ".join(f"md5((x * 8 + {i})::text)" for i in range(8))
ROWS = f"SELECT x, {TEXT} FROM generate_series({{0}} * 25000 + 1, ({{0}} + 1) * 25000) x"


def free_mib(cluster):
    disks = [os.statvfs(node.folder) for node in cluster.nodes.values()]
    return [disk.f_bavail * disk.f_frsize >> 20 for disk in disks]


def attempt(cluster, sql, seconds=15):
    """Gives "ok", or what went wrong."""
    outcome = [f"no answer in {seconds} s"]

    def run():
        try:
            with cluster.connect(2) as db:
                db.execute(sql)
            outcome.append("ok")
        except psycopg.Error as error:
            outcome.append(f"{error.sqlstate} {str(error).splitlines()[0][:90]}")

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    thread.join(seconds)
    return outcome[-1]


def prepare(cluster, *steps_mib):
    """Loads 64 MB of keyed rows. Other files then leave so many MiB of each disk, step by step."""
    with cluster.connect(1) as db:
        db.execute("ALTER SYSTEM SET epoch_history = '5s'")
        db.execute(
            "CREATE TABLE small (k int, v text); CREATE TABLE big (k int PRIMARY KEY, v text)"
        )
        for part in range(10):
            db.execute("INSERT INTO big " + ROWS.format(part))
    for step in steps_mib:
        time.sleep(4)
        for node, free in zip(cluster.nodes.values(), free_mib(cluster), strict=False):
            if free > step:
                lab.sh("fallocate", "-l", (free - step) << 20, node.folder / f"other-{step}")
    reserves = [len(list(node.data.rglob("*reserve*"))) for node in cluster.nodes.values()]
    print(f"MiB free: {free_mib(cluster)}; reserves: {reserves}")
