"""Three nodes under a memory limit, with a view whose freshness is watched."""

import os
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import psycopg

from measure import cluster

LIMIT_PER_CAP = 1.25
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


class Limited:
    def __init__(self, binary: str, folder: Path, cap_mib: int, groups: list[Path | None]) -> None:
        with cluster.start(binary, folder, "--memory", f"{cap_mib}MiB") as founded:
            self.cluster = founded
        self.folder, self.cap_mib, self.groups = folder, cap_mib, groups
        self.every_node: list[Node] = []
        self.running: list[Node] = []
        self.threads: list[threading.Thread] = []
        self.stopping = threading.Event()
        self.newest, self.stall_s = time.time(), 0.0

    def start(self) -> None:
        for node, group in zip(self.cluster.nodes, self.groups, strict=True):
            log = self.folder / f"node{node['id']}.log"
            self.running.append(Node(node["argv"], log, self.cap_mib * LIMIT_PER_CAP, group))
        self.every_node += self.running
        self.sql("CREATE TABLE IF NOT EXISTS beats (at float8)")
        self.sql("CREATE MATERIALIZED VIEW IF NOT EXISTS latest AS SELECT max(at) FROM beats")
        for number in 1, 2, 0:
            self.sql(f"INSERT INTO beats VALUES ({time.time()}); SELECT 1", number)
        self.sql("FLUSH")
        self.newest = time.time()
        self.stopping.clear()
        self.threads = [threading.Thread(target=self.beat, args=[number]) for number in (1, 2)]
        for thread in self.threads:
            thread.start()

    def stop(self) -> None:
        self.stopping.set()
        for node in self.running:
            node.process.kill()
        for thread in self.running + self.threads:
            thread.join()
        self.running, self.threads = [], []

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

    def beat(self, number: int) -> None:
        """Node 1 is sent the time twenty times a second, and node 2 is asked for the latest."""
        with suppress(psycopg.OperationalError), self.connect(number) as connection:
            while not self.stopping.wait(0.05) and not connection.closed:
                with suppress(psycopg.Error):
                    if number == 1:
                        connection.execute(f"INSERT INTO beats VALUES ({time.time()})".encode())
                    else:
                        latest = connection.execute("SELECT * FROM latest").fetchall()[0][0]
                        self.note_stall()
                        self.newest = max(self.newest, latest)
                self.note_stall()

    def note_stall(self) -> float:
        if not self.stopping.is_set():
            self.stall_s = max(self.stall_s, time.time() - self.newest)
        return self.stall_s
