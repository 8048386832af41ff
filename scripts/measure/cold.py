"""Lets a history of the benchmark's readings go cold in an S3 server on loopback, and measures it.

The history is some minutes of readings, written ten times over as of three years ago.
"""

import argparse
import os
import random
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from pathlib import Path
from typing import Any

import psycopg

from measure import binary, cluster, s3

COPIES = 10
SCAN = "SELECT count(*), max(ts), max(substation_id), max(voltage), max(power_kw) FROM "
DELAY_S = 0.02


def megabytes(folder: Path, pattern: str) -> float:
    total = 0
    for path in folder.glob(pattern):
        with suppress(OSError):
            total += path.stat().st_size
    return total / 1e6


def until(is_true: Callable[[], object]) -> None:
    deadline = time.monotonic() + 600
    while not is_true():
        if time.monotonic() > deadline:
            raise SystemExit("gave up waiting")
        time.sleep(0.1)


class Run:
    def __init__(self, program: str, folder: Path, nodes: cluster.Cluster, store: s3.Store) -> None:
        self.program, self.folder, self.nodes, self.store = program, folder, nodes, store
        self.db = psycopg.connect(nodes.url(0), autocommit=True)

    def ask(self, sql: str) -> list[tuple[Any, ...]]:
        result = self.db.execute(sql.encode())
        return result.fetchall() if result.description else []

    def command(self, *arguments: str) -> str:
        command = [self.program, *arguments, "--dir", str(self.folder / "data")]
        return subprocess.check_output(command, text=True)

    def prepare(self, seconds: int) -> None:
        urls = ",".join(node["sql"] for node in self.nodes.nodes)
        flags = f"--preload {seconds}s --seconds 1 --no-readers".split()
        bench = [self.program, "bench", "--connect", urls, *flags]
        subprocess.run(bench, capture_output=True, check=False)
        self.ask(f"ALTER SYSTEM SET cold_store = 's3://{s3.BUCKET}/cold'")
        self.ask("ALTER SYSTEM SET epoch_history = '2s'")
        for table, more in ("history", ", cold_after = '10 seconds'"), ("on_disk", ""):
            self.ask(f"""CREATE TABLE {table}
                WITH (shard_by = 'substation_id', time_column = 'ts'{more})
                AS SELECT * FROM readings WHERE false""")
        # Some producers write away from home, and old rows have long since been moved.
        self.ask("ALTER SYSTEM SET compaction_delay = '1s'")
        places, before = "SELECT _region, count(*) FROM readings GROUP BY 1 ORDER BY 1", None
        while before != (before := self.ask(places)):
            time.sleep(min(15, seconds + 5))
        busiest = "mode() WITHIN GROUP (ORDER BY substation_id)"
        self.homes = self.ask(f"SELECT _region, {busiest} FROM readings GROUP BY 1")
        self.seconds, self.rows = seconds + 2, self.ask("SELECT count(*) FROM readings")[0][0]

    def write(self, copy: int, condition: str = "true", table: str = "history") -> None:
        for region, key in self.homes:
            self.ask(f"""SET write_id = '{key}:{10**9 + copy}';
                INSERT INTO {table} SELECT ts - interval '3 years' + '{copy * self.seconds} s',
                    substation_id, feeder, phase, voltage, current_a, power_kw, frequency_hz,
                    quality FROM readings WHERE _region = {region} AND {condition}""")

    def grow(self, copies: range) -> None:
        for copy in copies:
            self.write(copy)
        totals = "SELECT sum(row_count), sum(bytes), count(*) FROM system.cold_objects"
        totals += " WHERE table_name = 'history'"

        def is_at_rest() -> bool:
            before = self.ask(totals)
            time.sleep(min(30, self.seconds))
            return self.ask(totals) == before and before[0][0] == copies.stop * self.rows

        until(is_at_rest)
        rows, size, count = self.ask(totals)[0]
        pages = (Path(f"/proc/{it['pid']}/statm").read_text().split() for it in self.nodes.nodes)
        own = sum(int(it[1]) - int(it[2]) for it in pages) * os.sysconf("SC_PAGE_SIZE")
        disk = megabytes(self.folder, "data/node*/replicas/region-*/*/*")
        lists = 1000 * megabytes(self.folder, "data/node*/replicas/region-*/*/*.objects")
        print(f"{rows} rows in {count} objects of {size / rows:.1f} bytes a row")
        print(f"  all nodes: {disk:.1f} MB in regions, {own / 1e6:.0f} MB of memory")
        print(f"    of which {lists:.0f} kB on disk list the objects")

    def cache(self, size: str) -> None:
        self.ask(f"ALTER SYSTEM SET cold_cache = '{size}'")
        time.sleep(2)

    def scan(self, label: str, table: str) -> tuple[Any, ...]:
        runs = []
        for _ in range(7):
            began, cpu_s = time.monotonic(), self.nodes.cpu_s()
            count, _, *answer = self.ask(SCAN + table)[0]
            runs.append((time.monotonic() - began, self.nodes.cpu_s() - cpu_s))
        wall_s, cpu_s = map(statistics.median, zip(*runs, strict=True))
        print(f"  scan, {label}: {wall_s:.3f} s, {cpu_s:.2f} CPU s")
        return count, *answer

    def scans(self) -> None:
        self.cache("0")
        uncached = self.scan("uncached", "history")
        self.cache("10GiB")
        if not uncached == self.scan("cached", "history") == self.scan("local", "on_disk"):
            raise SystemExit("the scans disagree")

    def lookups(self, count: int, delay_s: float) -> None:
        self.cache("0")
        [(end,)] = self.ask("SELECT max(ts) - interval '3 years' FROM readings")
        end += timedelta(seconds=(COPIES - 1) * self.seconds)
        hour, relay, times = (
            f"BETWEEN '{end - timedelta(hours=1)}' AND '{end}'",
            self.store.relay,
            [],
        )
        sizes = self.ask(f"""SELECT substation_id, count(*)
            FROM readings, generate_series(0, {COPIES - 1}) n WHERE substation_id % 16 = 0
            AND ts - interval '3 years' + n * interval '{self.seconds} s' {hour} GROUP BY 1""")
        relay.delay_s, relay.requests = delay_s, 0
        for key, rows in random.sample(sizes, count):
            began = time.monotonic()
            curve = self.ask(f"""SELECT date_trunc('minute', ts), avg(power_kw), count(*)
                FROM history WHERE substation_id = {key} AND ts {hour} GROUP BY 1""")
            times.append(1000 * (time.monotonic() - began))
            if sum(minute[2] for minute in curve) != rows:
                raise SystemExit("a lookup is wrong")
        relay.delay_s = 0
        p50, p95 = (sorted(times)[count * percent // 100] for percent in (50, 95))
        requests = relay.requests / count
        print(
            f"  lookup at {delay_s} s: p50 {p50:.0f} ms, p95 {p95:.0f} ms, {requests:.0f} requests"
        )

    def backups(self) -> None:
        self.ask("DROP TABLE on_disk")
        for label in "first", "after 1% more rows":
            began, before = time.monotonic(), megabytes(self.folder, "backup/**/*")
            self.command("backup", str(self.folder / "backup"))
            size = megabytes(self.folder, "backup/**/*") - before
            print(f"  backup, {label}: {size:.1f} MB in {time.monotonic() - began:.1f} s")
            self.write(COPIES, f"substation_id % {100 // COPIES} = 0")

    def rebuild(self) -> None:
        node = self.nodes.nodes[2]
        os.kill(node["pid"], signal.SIGKILL)
        until(lambda: self.command("status").startswith("not healthy"))
        until(lambda: not Path(f"/proc/{node['pid']}").exists())
        shutil.rmtree(node["dir"])
        began, variables = time.monotonic(), self.store.variables()
        with subprocess.Popen(node["argv"], env=variables, stderr=subprocess.DEVNULL) as process:
            try:
                until(lambda: self.command("status").startswith("healthy"))
            finally:
                process.kill()
        size = megabytes(Path(node["dir"]), "replicas/region-*/*/*")
        print(f"  rebuilding a node: {time.monotonic() - began:.1f} s, {size:.1f} MB in regions")
        print(
            f"    and {megabytes(Path(node['dir']), 'replicas/state-*/*/*'):.1f} MB in partitions"
        )


def main_job(program: str, folder: Path, store: s3.Store, rate: int, *, is_tiered: bool) -> None:
    """Runs the benchmark, while its rows go cold as fast as they come or else not at all."""
    variables = store.variables(relayed=False)
    with cluster.start(program, folder / "data", "--memory", "4GiB", variables=variables) as nodes:
        run, urls = Run(program, folder, nodes, store), ",".join(it["sql"] for it in nodes.nodes)
        if is_tiered:
            run.ask(f"ALTER SYSTEM SET cold_store = 's3://{s3.BUCKET}/cold'")
        flags = f"--rate {rate} --analysts 0 --connect {urls}".split()
        with subprocess.Popen([program, "bench", *flags]) as bench:
            until(lambda: run.ask("SELECT 1 FROM system.views"))
            run.ask("ALTER TABLE readings SET (cold_after = '10 seconds')")
            until(lambda: run.ask("SELECT 1 FROM readings LIMIT 1"))
            cpu_s = nodes.cpu_s()
            bench.wait()
        cpu_s = nodes.cpu_s() - cpu_s
        [(rows,)] = run.ask("SELECT count(*) FROM readings")
        [(cold,)] = run.ask("SELECT coalesce(sum(row_count), 0) FROM system.cold_objects")
        print(f"{cold} of {rows} rows are cold: {1e6 * cpu_s / rows:.2f} CPU s for a million")
    shutil.rmtree(folder / "data")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    binary.add_options(parser)
    parser.add_argument("--seconds", type=binary.positive, default=360, help="of one copy")
    parser.add_argument("--lookups", type=binary.positive, default=100)
    parser.add_argument("--direct", action="store_true", help="no relay, and so no delay")
    parser.add_argument("--rate", type=binary.positive, help="only run the benchmark, six times")
    options = parser.parse_args()
    program = binary.prepare(options)
    with tempfile.TemporaryDirectory(dir=options.dir) as name, s3.start(Path(name, "s3")) as store:
        folder, variables = Path(name), store.variables(relayed=not options.direct)
        if options.rate:
            for is_tiered in [False, True] * 3:
                main_job(program, folder, store, options.rate, is_tiered=is_tiered)
            return
        flags = ["--memory", "4GiB"]
        with cluster.start(program, folder / "data", *flags, variables=variables) as nodes:
            run = Run(program, folder, nodes, store)
            run.prepare(options.seconds)
            run.write(-1, table="on_disk")
            run.grow(range(1))
            run.scans()
            run.grow(range(1, COPIES))
            for delay_s in 0, DELAY_S:
                run.lookups(options.lookups, delay_s)
            run.backups()
            run.rebuild()


if __name__ == "__main__":
    main()
