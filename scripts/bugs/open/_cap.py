"""Runs statements on nodes that are killed at twice their --memory, as a container's limit would."""

import itertools
import re
import sys
import threading
import time
from pathlib import Path

import psycopg

from lab import Cluster

IS_CONTROL = "--control" in sys.argv


def mib(cluster, n, field="VmHWM"):
    try:
        status = Path(f"/proc/{cluster.nodes[n].process.pid}/status").read_text()
        return int(re.search(field + r":\s*(\d+)", status)[1]) // 1024
    except (OSError, TypeError):
        return 0


class Limit:
    """Kills a node that passes the limit, and may start it again."""

    def __init__(self, cluster, limit_mib, restarts=False):
        self.cluster, self.limit_mib, self.restarts = cluster, limit_mib, restarts
        self.peak, self.deaths, self.done = 0, [], threading.Event()
        self.thread = threading.Thread(target=self.watch)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        time.sleep(0.05)
        self.done.set()
        self.thread.join()

    def watch(self):
        while not self.done.wait(0.01):
            for n in self.cluster.nodes:
                self.peak = max(self.peak, peak := mib(self.cluster, n))
                if peak > self.limit_mib:
                    self.cluster.kill(n)
                if not self.cluster.alive(n) and (self.restarts or n not in self.deaths):
                    self.deaths.append(n)
                    if self.restarts:
                        self.cluster.start(n)


def send(db, step):
    """A step is a text, a text with parameters, or a function. Gives a first row or an error's code."""
    try:
        if callable(step):
            return step(db)
        cursor = db.execute(*step) if isinstance(step, tuple) else db.execute(step)
        return cursor.fetchone() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "a lost connection"


def within_cap(cases, cap_mib=1024):
    """A case is a name, its setup, its statement, and the outcomes that are right. Each has a new node."""
    wrong = []
    for name, setup, statement, right in cases:
        with Cluster(sys.argv[1], nodes=1, memory=f"{cap_mib}MiB") as cluster:
            db = cluster.connect()
            for step in setup:
                db.execute(step)
            db.execute("SET statement_timeout = '60s'")
            with Limit(cluster, 2 * cap_mib) as limit:
                outcome = send(db, statement)
        told = f"{name}: {'killed at' if limit.deaths else 'peak'} {limit.peak} MiB, {str(outcome)[:60]}"
        print(told, flush=True)
        if limit.peak > cap_mib or limit.deaths or outcome not in right:
            wrong.append(told)
    if wrong:
        print(f"BUG: expected an answer or 53200 within {cap_mib} MiB; got {'; '.join(wrong)}")
        sys.exit(1)
    print(f"HOLDS: all {len(cases)} stayed within {cap_mib} MiB")


def serves_on(setup, trigger, cap_mib=512, seconds=60):
    """Three nodes are restarted whenever they die, while an unrelated view is written and read."""
    served, done = [], threading.Event()

    def probe(cluster, n):
        while not done.wait(0.3):
            try:
                with cluster.connect(n) as db:
                    db.execute("SET statement_timeout = '5s'")
                    db.execute("INSERT INTO beats VALUES (1)")
                    db.execute("SELECT * FROM beat_count").fetchall()
                    served.append(time.monotonic())
            except psycopg.Error:
                pass

    with Cluster(sys.argv[1], memory=f"{cap_mib}MiB") as cluster:
        db = cluster.connect(1)
        db.execute("CREATE TABLE beats (a int)")
        db.execute("CREATE MATERIALIZED VIEW beat_count AS SELECT count(*) FROM beats")
        for step in setup:
            db.execute(step)
        with Limit(cluster, 2 * cap_mib, restarts=True) as limit:
            for n in cluster.nodes:
                threading.Thread(target=probe, args=(cluster, n), daemon=True).start()
            began = time.monotonic()
            db.execute("SET statement_timeout = '30s'")
            print("the trigger:", send(db, trigger), flush=True)
            time.sleep(seconds)
            times = [began, *sorted(served), time.monotonic()]
            done.set()
    stall = max(b - a for a, b in itertools.pairwise(times))
    told = f"a peak of {limit.peak} MiB, {len(limit.deaths)} deaths, and an unrelated view unserved for {stall:.0f} s"
    if limit.peak > cap_mib or limit.deaths or stall > 15:
        end = ", and still at the end" if times[-1] - times[-2] > 15 else ""
        print(f"BUG: expected service within {cap_mib} MiB; got {told}{end}")
        sys.exit(1)
    print(f"HOLDS: {told}")
