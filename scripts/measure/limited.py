"""Three nodes under a memory limit, with a view whose freshness is watched."""

import multiprocessing
import os
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any

import psycopg

from measure import cluster

PROCESSES = multiprocessing.get_context("spawn")
Connection = psycopg.Connection[tuple[Any, ...]]


class CaseError(Exception):
    pass


def own_cgroup() -> tuple[Path, str]:
    """This process's memory cgroup, and the name of the file that limits a child of it."""
    lines = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    paths = {controllers: path for _, controllers, path in lines}
    if "memory" in paths:
        return Path(f"/sys/fs/cgroup/memory{paths['memory']}"), "memory.limit_in_bytes"
    return Path(f"/sys/fs/cgroup{paths['']}"), "memory.max"


@contextmanager
def cgroup(name: str, limit_mib: float) -> Iterator[Path]:
    """A child of this process's cgroup, so whatever limits this process still holds in it."""
    parent, limit = own_cgroup()
    group = parent / f"tidemark-{os.getpid()}-{name}"
    group.mkdir()
    try:
        (group / limit).write_text(str(int(limit_mib * 2**20)))
        yield group
    finally:
        group.rmdir()


class Node(threading.Thread):
    """Runs a node and follows its peak. Without a cgroup, it kills one that passes the limit."""

    def __init__(self, argv: list[str], log: Path, limit_mib: float, group: Path | None) -> None:
        super().__init__()
        join = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', f"{group}/cgroup.procs"] if group else []
        with log.open("a") as output:
            self.process = subprocess.Popen([*join, *argv], stdout=output, stderr=output)
        self.kill_at_mib, self.peak_mib = None if group else limit_mib, 0
        self.start()

    def run(self) -> None:
        while self.process.poll() is None:
            with suppress(OSError):
                status = Path(f"/proc/{self.process.pid}/status").read_text()
                if found := re.search(r"VmHWM:\s*(\d+)", status):
                    self.peak_mib = max(self.peak_mib, int(found[1]) // 1024)
            if self.kill_at_mib and self.peak_mib > self.kill_at_mib:
                self.process.kill()
            time.sleep(0.05)


class Freshness:
    """Watched from other processes, as a case's threads can keep Python's lock for seconds."""

    def __init__(self) -> None:
        self.newest, self.stall_s = (PROCESSES.RawValue("d", 0.0) for _ in range(2))
        self.started = PROCESSES.Semaphore(0)

    def note(self) -> float:
        self.stall_s.value = max(self.stall_s.value, time.time() - self.newest.value)
        return float(self.stall_s.value)

    def watch(self, url: str, writes: bool) -> None:
        """Sends a node the time twenty times a second, or asks it as often for the latest."""
        with suppress(psycopg.OperationalError), psycopg.connect(url, autocommit=True) as node:
            self.newest.value = time.time()
            self.started.release()
            while not node.closed:
                with suppress(psycopg.Error):
                    if writes:
                        node.execute(f"INSERT INTO beats VALUES ({time.time()})".encode())
                    else:
                        latest = node.execute("SELECT * FROM latest").fetchall()[0][0]
                        self.note()
                        self.newest.value = max(self.newest.value, latest)
                time.sleep(0.05)


class Limited:
    def __init__(self, binary: str, folder: Path, cap_mib: int, groups: list[Path | None]) -> None:
        with cluster.start(binary, folder, "--memory", f"{cap_mib}MiB") as founded:
            self.cluster = founded
        self.folder, self.cap_mib, self.groups = folder, cap_mib, groups
        self.every_node: list[Node] = []
        self.running: list[Node] = []
        self.watchers: list[BaseProcess] = []
        self.freshness = Freshness()

    def start(self) -> None:
        for node, group in zip(self.cluster.nodes, self.groups, strict=True):
            log = self.folder / f"node{node['id']}.log"
            self.running.append(Node(node["argv"], log, self.cap_mib, group))
        self.every_node += self.running
        self.sql("CREATE TABLE IF NOT EXISTS beats (at float8)")
        self.sql("CREATE MATERIALIZED VIEW IF NOT EXISTS latest AS SELECT max(at) FROM beats")
        for number in 1, 2, 0:
            self.sql(f"INSERT INTO beats VALUES ({time.time()}); SELECT 1", number)
        self.sql("FLUSH")
        for number, writes in (1, True), (2, False):
            arguments = self.cluster.url(number), writes
            self.watchers.append(PROCESSES.Process(target=self.freshness.watch, args=arguments))
            self.watchers[-1].start()
            if not self.freshness.started.acquire(timeout=120):
                raise CaseError("the unrelated view cannot be watched")

    def stop(self) -> None:
        self.note_stall()
        for watcher in self.watchers:
            watcher.kill()
            watcher.join()
        for node in self.running:
            node.process.kill()
        for node in self.running:
            node.join()
        self.running, self.watchers = [], []

    def restart(self) -> None:
        self.check_alive()
        self.stop()
        self.start()

    def check_alive(self) -> None:
        for node in self.running:
            if (code := node.process.poll()) is not None:
                raise CaseError("a node was killed" if code == -9 else f"a node gave {code}")

    def peak_mib(self) -> int:
        return max(node.peak_mib for node in self.every_node)

    def connect(self, number: int = 0) -> Connection:
        return psycopg.connect(self.cluster.url(number), autocommit=True, prepare_threshold=None)

    def sql(self, statement: str, number: int = 0) -> Any:
        """The first value of the result. It tries again while a node starts or says that it may."""
        while True:
            self.check_alive()
            try:
                connection = self.connect(number)
            except psycopg.OperationalError:
                time.sleep(0.1)
                continue
            with connection, suppress(psycopg.errors.SerializationFailure):
                cursor = connection.execute(statement.encode())
                row = cursor.fetchone() if cursor.description else None
                return row[0] if row else None

    def forget_stall(self) -> None:
        self.freshness.stall_s.value = 0

    def note_stall(self) -> float:
        return self.freshness.note() if self.watchers else self.freshness.stall_s.value
