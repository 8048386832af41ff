"""Streams a workload into a local cluster, measures it, and checks every view against DuckDB."""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa

from measure import binary, cluster
from measure.workload import Workload, edge_name

EDGES = 24
WRITES_PER_S = 4
# No multiple of it is an epoch's length, so the reads fall evenly over the epochs.
READ_EVERY_S = 0.23
CHANGE_EVERY_S = 2
LINGER_S = 5
SAVE_WITHIN_S = 10
# Relative. DuckDB rounds its sums at each step.
TOLERANCE = 1e-9


class Load:
    """Each write is due at a fixed time, and is late by that clock however long the last took.

    All rows are made before the clock starts. Making them takes most of the one core that Python's
    threads share, so producers that made their own would fall behind whatever the server did.
    """

    def __init__(
        self, nodes: cluster.Cluster, workload: Workload, options: argparse.Namespace
    ) -> None:
        self.nodes, self.workload, generator = nodes, workload, workload.rows(options.seed)
        self.rows_per_write = max(1, options.rate // (EDGES * WRITES_PER_S))
        self.writes_per_edge = options.seconds * WRITES_PER_S

        def make(edge: int, number: int) -> pa.Table:
            since, due = due_after_s(edge, number - 1), due_after_s(edge, number)
            return generator.write(edge, number, self.rows_per_write, since, due)

        numbers = range(self.writes_per_edge)
        self.made = [[make(edge, number) for number in numbers] for edge in range(EDGES)]
        self.start = time.time() + 2
        self.end = self.start + options.seconds
        self.sent: list[pa.Table] = []
        self.changes: list[str] = []

    def due(self, edge: int, number: int) -> float:
        return self.start + due_after_s(edge, number)

    def write(self, edge: int) -> float:
        """Returns how late the latest write was saved."""
        worst_s = 0.0
        with self.nodes.cursor(edge) as cursor:
            for number, made in enumerate(self.made[edge]):
                rows, due = later_by(made, self.start), self.due(edge, number)
                sleep_until(due)
                cluster.ingest(cursor, self.workload.stream, rows, f"{edge_name(edge)}:{number}")
                self.sent.append(rows)
                worst_s = max(worst_s, time.time() - due)
        return worst_s

    def change_dimension(self) -> None:
        with self.nodes.cursor(1) as cursor:
            for number, due in enumerate(np.arange(self.start, self.end, CHANGE_EVERY_S)):
                sleep_until(float(due))
                self.changes.append(self.workload.change(number))
                cursor.execute(self.changes[-1])

    def watch(self) -> list[float]:
        """At each tick, the age of the oldest due write that the next result lacks."""
        ages: list[float] = []
        with self.nodes.cursor(2) as cursor:
            while (tick := self.start + len(ages) * READ_EVERY_S) < self.end:
                sleep_until(tick)
                cursor.execute("SELECT edge, sum(requests)::bigint FROM edge_traffic GROUP BY 1")
                shown = {row[0]: row[1] for row in cursor.fetchall()}
                now = oldest = time.time()
                for edge in range(EDGES):
                    rows = shown.get(edge_name(edge), 0)
                    writes, rest = divmod(rows, self.rows_per_write)
                    if rest:
                        raise SystemExit(f"a read saw part of a write: {rows} rows of edge {edge}")
                    # One producer's writes become visible in order.
                    if writes < self.writes_per_edge:
                        oldest = min(oldest, self.due(edge, writes))
                # A read that hangs counts once for each tick that it took.
                ages += [now - oldest] * max(1, int((now - tick) / READ_EVERY_S))
        return ages


def due_after_s(edge: int, number: int) -> float:
    return (number + edge / EDGES) / WRITES_PER_S


def later_by(rows: pa.Table, seconds: float) -> pa.Table:
    for index, field in enumerate(rows.schema):
        if pa.types.is_timestamp(field.type):
            micros = rows[index].cast(pa.int64()).to_numpy() + int(seconds * 1e6)
            rows = rows.set_column(index, field, pa.array(micros, field.type))
    return rows


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def is_same(actual: pa.Table, expected: pa.Table) -> bool:
    """Every view's keys come before its floats, so rounding cannot change the order."""
    if actual.column_names != expected.column_names or len(actual) != len(expected):
        return False
    order = [(name, "ascending") for name in expected.column_names]
    actual, expected = actual.cast(expected.schema).sort_by(order), expected.sort_by(order)
    return all(
        np.allclose(ours, theirs, rtol=TOLERANCE, atol=0, equal_nan=True)
        if pa.types.is_floating(theirs.type)
        else ours.equals(theirs)
        for ours, theirs in zip(actual.columns, expected.columns, strict=True)
    )


def check(load: Load, views: dict[str, str]) -> int:
    """Returns how many rows of views were compared."""
    oracle = duckdb.connect(config={"autoinstall_known_extensions": False})
    oracle.execute("SET TimeZone = 'UTC'")
    oracle.execute("CREATE MACRO date_bin(width, t, origin) AS time_bucket(width, t, origin)")
    oracle.register(load.workload.stream, pa.concat_tables(load.sent))
    oracle.from_arrow(load.workload.dimension_rows()).create(load.workload.dimension)
    for change in load.changes:
        oracle.execute(change)
    rows = 0
    with load.nodes.cursor(0) as cursor:
        for name, query in views.items():
            oracle.execute(f"CREATE TABLE {name} AS {query}")
            expected = oracle.table(name).to_arrow_table()
            cursor.execute(f"SELECT * FROM {name}")
            if not is_same(cursor.fetch_arrow_table(), expected):
                raise SystemExit(f"the view {name} is wrong")
            rows += len(expected)
    return rows


def run(nodes: cluster.Cluster, workload: Workload, options: argparse.Namespace) -> None:
    tables, views = workload.definitions()
    if options.single_view:
        views = {"edge_traffic": views["edge_traffic"]}
    with nodes.cursor(0) as cursor, ThreadPoolExecutor(EDGES + 2) as threads:
        for sql in tables + [f"CREATE MATERIALIZED VIEW {n} AS {sql}" for n, sql in views.items()]:
            cursor.execute(sql)
        cluster.ingest(cursor, workload.dimension, workload.dimension_rows())
        load = Load(nodes, workload, options)
        watching, changing = threads.submit(load.watch), threads.submit(load.change_dimension)
        writing = threads.map(load.write, range(EDGES))
        sleep_until(load.start)
        cpu_at_start = nodes.cpu_s()
        worst_s, ages, _ = max(writing), watching.result(), changing.result()
        cursor.execute("FLUSH")
    time.sleep(LINGER_S)
    rows = sum(map(len, load.sent))
    cpu_s = (nodes.cpu_s() - cpu_at_start) / rows * 1e6
    view_rows = check(load, views)
    p50, p99 = np.percentile(ages, [50, 99], method="higher")
    print(f"{rows} rows; {len(views)} views with {view_rows} rows equal DuckDB's")
    print(f"freshness p50 {p50:.2f} s, p99 {p99:.2f} s; slowest write {worst_s:.2f} s")
    print(f"{cpu_s:.2f} CPU-s per million rows")
    if worst_s > SAVE_WITHIN_S:
        raise SystemExit("the writes fell behind; use a lower --rate")


def main(workload: Workload) -> None:
    parser = argparse.ArgumentParser(workload.command, description=workload.description)
    number = binary.positive
    parser.add_argument("--seconds", type=number, default=60, help="of load (default: 60)")
    parser.add_argument(
        "--rate", type=number, default=workload.rate, help="rows/s (default: %(default)s)"
    )
    parser.add_argument("--seed", type=number, default=1, help="decides the rows (default: 1)")
    parser.add_argument("--single-view", action="store_true", help="create only the first view")
    binary.add_options(parser)
    options = parser.parse_args()
    tidemark = binary.prepare(options)
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        cluster.start(tidemark, Path(folder)) as nodes,
    ):
        run(nodes, workload, options)
