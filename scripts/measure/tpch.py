"""Runs TPC-H's 22 queries on a local cluster and on other engines, and checks every answer.

The other engines run on the same cores, over the Parquet files that the cluster was loaded from.
Each is one process, but for datafusion-distributed. That has as many workers as there are nodes,
which each plan for all the cores (`distributed`) or for their share (`distributed/n`). DuckDB's
answers are the reference. A time is the median of the runs that follow an untimed one, and ends
when the client has the whole result.
"""

import argparse
import math
import os
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
from adbc_driver_manager import Error as RefusedError

from measure import binary, clickhouse, cluster, distributed, tpch_data

Engine = Callable[[str], pa.Table]
Files = dict[str, Path]
# Each query's seconds, or what went wrong.
Times = dict[int, float | str]

# Engines keep different numbers of digits in a quotient, some as few as the dividend has.
TOLERANCE = {"rel_tol": 1e-9, "abs_tol": 1e-6}
RIVAL_TOLERANCE = {"rel_tol": 1e-6, "abs_tol": 0.011}
READY_WITHIN_S = 120
# A gateway avoids a lost node for ten seconds, during which a kill would not touch its queries.
AVOIDED_FOR_S = 11


@contextmanager
def with_duckdb(files: Files) -> Iterator[Engine]:
    settings = {"autoinstall_known_extensions": False, "threads": len(os.sched_getaffinity(0))}
    with duckdb.connect(config=dict(settings)) as session:
        for table, path in files.items():
            session.sql(f"CREATE VIEW {table} AS FROM '{path}'")
        yield lambda sql: session.sql(sql).to_arrow_table()


@contextmanager
def with_datafusion(files: Files) -> Iterator[Engine]:
    import datafusion  # noqa: PLC0415

    config = datafusion.SessionConfig().set("datafusion.sql_parser.parse_float_as_decimal", "true")
    session = datafusion.SessionContext(config)
    for table, path in files.items():
        session.register_parquet(table, str(path))
    yield lambda sql: session.sql(sql).to_arrow_table()


@contextmanager
def with_chdb(files: Files) -> Iterator[Engine]:
    with tempfile.TemporaryDirectory() as folder:
        connection = clickhouse.Engine(Path(folder)).connect()
        try:
            connection.query("SET join_use_nulls = 1, max_execution_time = 60")
            for table, path in files.items():
                connection.query(f"CREATE VIEW {table} AS SELECT * FROM file('{path}')")
            # It would add these constants as floats, and miss the rows at the bounds.
            yield lambda sql: connection.query(
                sql.replace("0.06 - 0.01", "0.05").replace("0.06 + 0.01", "0.07"), "ArrowTable"
            )
        finally:
            connection.close()


SINGLE = {"datafusion": with_datafusion, "duckdb": with_duckdb, "chdb": with_chdb}
RIVALS = [*SINGLE, "distributed", "distributed/n"]


def with_rival(name: str, files: Files, nodes: int) -> AbstractContextManager[Engine]:
    if name in SINGLE:
        return SINGLE[name](files)
    sharers = 1 if name == "distributed" else nodes
    return distributed.start(files, nodes, math.ceil(len(os.sched_getaffinity(0)) / sharers))


@contextmanager
def with_tidemark(nodes: cluster.Cluster) -> Iterator[Engine]:
    with nodes.cursor(0) as cursor:

        def run(sql: str) -> pa.Table:
            cursor.execute(sql)
            return cursor.fetch_arrow_table()

        yield run


def agree(ours: pa.Table, expected: pa.Table, tolerance: dict[str, float]) -> bool:
    def is_same(a: Any, b: Any) -> bool:
        # A numeric without a scale comes over Flight as text.
        if isinstance(a, str) and isinstance(b, float | Decimal):
            a = Decimal(a)
        if isinstance(a, float | Decimal) and isinstance(b, int | float | Decimal):
            return math.isclose(a, b, **tolerance)
        return bool(a == b)

    return ours.shape == expected.shape and all(
        all(map(is_same, a.to_pylist(), b.to_pylist()))
        for a, b in zip(ours.columns, expected.columns, strict=True)
    )


@dataclass
class Suite:
    queries: dict[int, str]
    expected: dict[int, pa.Table]
    runs: int

    def time(self, name: str, engine: Engine) -> Times:
        tolerance = TOLERANCE if name == "tidemark" else RIVAL_TOLERANCE

        def timed(number: int) -> float | str:
            seconds = []
            for _ in range(1 + self.runs):
                began = time.perf_counter()
                try:
                    answer = engine(self.queries[number])
                except Exception as error:
                    print(f"{name}, query {number}: {str(error)[:300]}")
                    return "failed"
                seconds.append(time.perf_counter() - began)
                if not agree(answer, self.expected[number], tolerance):
                    return "wrong"
            return statistics.median(seconds[1:])

        return {number: timed(number) for number in self.queries}

    def kill_during_each(self, nodes: cluster.Cluster, times: Times) -> list[str]:
        """Kills a node other than the gateway halfway through each query, then restarts it."""
        outcomes = []
        with ExitStack() as restarted, with_tidemark(nodes) as engine:
            for number, seconds in times.items():
                victim = nodes.nodes[1 + number % (len(nodes.nodes) - 1)]
                delay_s = seconds / 2 if isinstance(seconds, float) else 0
                kill = threading.Timer(delay_s, os.kill, [victim["pid"], signal.SIGKILL])
                kill.start()
                try:
                    is_right = agree(engine(self.queries[number]), self.expected[number], TOLERANCE)
                    outcomes.append("right" if is_right else "wrong")
                except RefusedError as error:
                    print(f"query {number}, with a kill: {error}")
                    outcomes.append("failed")
                kill.join()
                restarted.enter_context(running(victim, nodes))
                time.sleep(AVOIDED_FOR_S)
        return outcomes


@contextmanager
def running(node: dict[str, Any], nodes: cluster.Cluster) -> Iterator[None]:
    """Starts a killed node again, and waits until the next may be killed."""
    with suppress(ChildProcessError):
        os.waitpid(node["pid"], 0)
    while Path(f"/proc/{node['pid']}").exists():
        time.sleep(0.05)
    with open(node["log"], "a") as log, subprocess.Popen(node["argv"], stderr=log) as process:
        node["pid"] = process.pid
        try:
            deadline = time.time() + READY_WITHIN_S
            while not all(map(is_ready, nodes.nodes)) and time.time() < deadline:
                time.sleep(0.2)
            yield
        finally:
            process.kill()


def is_ready(node: dict[str, Any]) -> bool:
    with suppress(OSError):
        tpch_data.get(node["http"] + "/readyz")
        return True
    return False


def peak_mib(nodes: cluster.Cluster) -> int:
    lines = (Path(f"/proc/{node['pid']}/status").read_text() for node in nodes.nodes)
    return max(int(text.split("VmHWM:")[1].split()[0]) for text in lines) >> 10


def report(times: dict[str, Times]) -> None:
    """Each query's time, and then each engine's total against the first's."""

    def cell(value: float | str) -> str:
        return f"{value:>14.3f}" if isinstance(value, float) else f"{value:>14}"

    first = next(iter(times.values()))
    print("query" + "".join(map(cell, times)))
    for number in first:
        print(f"{number:>5}" + "".join(cell(own[number]) for own in times.values()))
    for name, own in times.items():
        right = {number: it for number, it in own.items() if isinstance(it, float)}
        total = sum(right.values())
        line = f"{name}: {len(right)} of {len(own)} right, in {total:.2f} s"
        ours = [it for number in right if isinstance(it := first[number], float)]
        if own is not first and right and len(ours) == len(right):
            line += f"; the first took {sum(ours) / total:.2f} times as long for those"
        print(line)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/tpch", description=__doc__)
    binary.add_options(parser)
    parser.add_argument("--scale", type=float, default=1, help="TPC-H's scale factor (default: 1)")
    parser.add_argument("--nodes", type=binary.positive, default=3, help="default: 3")
    parser.add_argument(
        "--memory",
        nargs="+",
        default=[""],
        help="each node's cap, such as 1GiB; a cluster for each",
    )
    parser.add_argument("--runs", type=binary.positive, default=3, help="default: 3")
    parser.add_argument("--queries", type=int, nargs="+", choices=range(1, 23), metavar="N")
    parser.add_argument("--rivals", nargs="*", choices=RIVALS, default=RIVALS)
    parser.add_argument(
        "--settle", type=float, default=80, help="seconds for the load to be flushed (default: 80)"
    )
    parser.add_argument("--away", action="store_true", help="keep rows from moving to their homes")
    parser.add_argument(
        "--kill",
        action="store_true",
        help="also kill a node during each query, in the first cluster",
    )
    options = parser.parse_args()
    if options.kill and options.nodes < 3:
        parser.error("--kill needs at least three nodes")
    return options


@dataclass
class Outcome:
    times: Times
    notes: str
    is_right: bool


def measure_tidemark(
    nodes: cluster.Cluster, files: Files, suite: Suite, options: argparse.Namespace, kills: bool
) -> Outcome:
    began = time.time()
    tpch_data.load(nodes, files, goes_home=not options.away)
    print(f"loaded in {time.time() - began:.0f} s", flush=True)
    time.sleep(options.settle)
    cpu_s = nodes.cpu_s()
    with with_tidemark(nodes) as engine:
        times = suite.time("tidemark", engine)
    cpu_s = (nodes.cpu_s() - cpu_s) / (1 + options.runs)
    notes = f"{cpu_s:.1f} CPU-seconds a round; a node's peak was {peak_mib(nodes)} MiB"
    killed = suite.kill_during_each(nodes, times) if kills else []
    if killed:
        notes += f"; with a node killed, {killed.count('right')} of {len(killed)} were right"
    has_all = all(isinstance(it, float) for it in times.values())
    return Outcome(times, notes, has_all and "wrong" not in killed)


def main() -> None:
    options = parse_options()
    program = binary.prepare(options)
    if not SINGLE.keys() >= set(options.rivals):
        distributed.build()
    queries = tpch_data.queries(options.scale)
    queries = {number: queries[number] for number in options.queries or queries}
    outcomes: dict[str, Outcome] = {}
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        files = tpch_data.generate(options.scale, Path(folder))
        with with_duckdb(files) as engine:
            suite = Suite(queries, {n: engine(sql) for n, sql in queries.items()}, options.runs)
        for memory in options.memory:
            arguments = [f"--nodes={options.nodes}", *[f"--memory={memory}"] * bool(memory)]
            with (
                tempfile.TemporaryDirectory(dir=folder) as data,
                cluster.start(program, Path(data), *arguments) as nodes,
            ):
                kills = options.kill and not outcomes
                outcome = measure_tidemark(nodes, files, suite, options, kills)
                outcomes[f"ours {memory}".strip()] = outcome
        times = {name: outcome.times for name, outcome in outcomes.items()}
        for name in options.rivals:
            with with_rival(name, files, options.nodes) as engine:
                times[name] = suite.time(name, engine)
    report(times)
    for name, outcome in outcomes.items():
        print(f"{name}: {outcome.notes}")
    if not all(outcome.is_right for outcome in outcomes.values()):
        raise SystemExit("an answer was wrong or missing")


if __name__ == "__main__":
    main()
