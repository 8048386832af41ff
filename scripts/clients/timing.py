"""Times reads and writes through each driver, on three nodes and on one PostgreSQL.

One connection does one thing at a time. The two servers take turns, and each figure is the median
of the runs."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pandas as pd
import psycopg
import pyarrow as pa
import sqlalchemy as sa

from clients import programs
from measure import binary, cluster

NAMES = ["id", "at", "word", "value"]
COLUMNS = "at timestamptz, word text, value float8"
NOON = datetime(2027, 1, 5, 12, tzinfo=UTC)
STEPS = ["read 1", "write 1", "batch", "bulk", "read all"]
Seconds = dict[str, float]


@dataclass
class Work:
    url: str
    nodes: cluster.Cluster | None
    repeats: int
    batch: list[tuple[Any, ...]]
    bulk: list[tuple[Any, ...]]

    def sizes(self) -> list[str]:
        return [str(size) for size in (self.repeats, len(self.batch), len(self.bulk))]

    def each(self, step: Callable[[int], object]) -> float:
        return statistics.median(timed(step, number) for number in range(self.repeats))


def timed(step: Callable[..., object], *arguments: Any, **options: Any) -> float:
    began = time.perf_counter()
    step(*arguments, **options)
    return time.perf_counter() - began


def prepare(work: Work) -> None:
    """Rows are written to `sink`, and read from `keyed` and `source`."""
    rows = "SELECT n, '2027-01-05 12:00Z', 'word ' || n, n / 4.0 FROM generate_series(0, %s - 1) n"
    with psycopg.connect(work.url, autocommit=True) as db:
        db.execute(f"CREATE TABLE sink (id int, {COLUMNS})")
        db.execute(f"CREATE TABLE source (id int, {COLUMNS})")
        db.execute(f"CREATE TABLE keyed (id int PRIMARY KEY, {COLUMNS})")
        db.execute(f"INSERT INTO source {rows}", [len(work.bulk)])
        db.execute(f"INSERT INTO keyed {rows}", [len(work.batch)])
        db.execute("FLUSH" if work.nodes else "VACUUM ANALYZE")


def with_psql(work: Work) -> Seconds:
    def run(command: str) -> None:
        subprocess.run(["psql", "-Xq", work.url, "-c", command], check=True)

    with tempfile.NamedTemporaryFile() as file:
        reading = timed(run, rf"\copy source TO '{file.name}' CSV")
        return {"read all": reading, "bulk": timed(run, rf"\copy sink FROM '{file.name}' CSV")}


def with_psycopg(work: Work) -> Seconds:
    insert, by_key = "INSERT INTO sink VALUES (%s, %s, %s, %s)", "SELECT * FROM keyed WHERE id = %s"

    def copy() -> None:
        with db.cursor().copy("COPY sink FROM STDIN") as rows:
            for row in work.bulk:
                rows.write_row(row)

    with psycopg.connect(work.url, autocommit=True) as db:
        return {
            "read 1": work.each(lambda n: db.execute(by_key, [n]).fetchall()),
            "read all": timed(lambda: db.execute("SELECT * FROM source").fetchall()),
            "write 1": work.each(lambda n: db.execute(insert, work.batch[n])),
            "batch": timed(db.cursor().executemany, insert, work.batch),
            "bulk": timed(copy),
        }


def with_pandas(work: Work) -> Seconds:
    engine = sa.create_engine(work.url.replace("://", "+psycopg://"))
    frame, by_key = pd.DataFrame(work.batch, columns=NAMES), "SELECT * FROM keyed WHERE id = %s"

    def append(rows: pd.DataFrame) -> None:
        rows.to_sql("sink", engine, if_exists="append", index=False)

    seconds = {
        "read 1": work.each(lambda n: pd.read_sql(by_key, engine, params=(n,))),
        "read all": timed(pd.read_sql, "source", engine),
        "write 1": work.each(lambda n: append(frame[n : n + 1])),
        "batch": timed(append, frame),
    }
    engine.dispose()
    return seconds


def with_adbc(work: Work) -> Seconds:
    if not work.nodes:
        return {}
    table = pa.Table.from_pandas(pd.DataFrame(work.bulk, columns=NAMES))
    # The driver sends no batch of over 16 MiB.
    table = pa.Table.from_batches(table.to_batches(max_chunksize=65_536))
    insert = "INSERT INTO sink VALUES ($1, $2, $3, $4)"

    def read(query: str, *values: int) -> None:
        cursor.execute(query, values or None)
        cursor.fetch_arrow_table()

    with work.nodes.cursor(0) as cursor:
        return {
            "read 1": work.each(lambda n: read("SELECT * FROM keyed WHERE id = $1", n)),
            "read all": timed(read, "SELECT * FROM source"),
            "write 1": work.each(lambda n: cluster.ingest(cursor, "sink", table[n : n + 1])),
            "batch": timed(cursor.executemany, insert, table[: len(work.batch)]),
            "bulk": timed(cluster.ingest, cursor, "sink", table),
        }


DRIVERS: dict[str, Callable[[Work], Seconds]] = {
    "psql": with_psql,
    "psycopg": with_psycopg,
    "pandas": with_pandas,
    "JDBC": lambda work: json.loads(programs.java("Timing.java", work.url, *work.sizes())),
    "node-postgres": lambda work: json.loads(programs.node("timing.js", work.url, *work.sizes())),
    "ADBC": with_adbc,
}


def measure(driver: str, servers: list[Work], runs: int) -> str:
    """A row of the table, with Tidemark's milliseconds and then PostgreSQL's in each cell."""
    seconds: dict[tuple[str, int], list[float]] = defaultdict(list)
    for _ in range(runs):
        for index, work in enumerate(servers):
            for step, taken in DRIVERS[driver](work).items():
                seconds[step, index].append(taken)

    def cell(step: str) -> str:
        found = (seconds[step, index] for index in range(len(servers)))
        millis = (1000 * statistics.median(runs) for runs in found if runs)
        return " / ".join(f"{ms:.2f}" if ms < 10 else f"{ms:,.0f}" for ms in millis)

    return f"| {driver} | {' | '.join(map(cell, STEPS))} |"


def main() -> None:
    parser, number = argparse.ArgumentParser("time-clients", description=__doc__), binary.positive
    parser.add_argument("--rows", type=number, default=500_000, help="in bulk; a 25th in a batch")
    parser.add_argument("--runs", type=number, default=3)
    parser.add_argument("--drivers", nargs="+", choices=DRIVERS, default=DRIVERS)
    binary.add_options(parser)
    options = parser.parse_args()
    tidemark = binary.prepare(options)
    bulk = [(n, NOON, f"word {n}", n / 4) for n in range(options.rows)]
    batch = bulk[: max(options.rows // 25, 1)]
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        cluster.start(tidemark, Path(folder)) as nodes,
    ):
        addresses = [(nodes.url(0), nodes), (os.environ["TIDEMARK_POSTGRES"], None)]
        servers = [Work(url, own, min(200, len(batch)), batch, bulk) for url, own in addresses]
        for work in servers:
            prepare(work)
        print(f"| ms, Tidemark / PostgreSQL | {' | '.join(STEPS)} |\n{'|---' * (len(STEPS) + 1)}|")
        for driver in options.drivers:
            print(measure(driver, servers, options.runs), flush=True)


if __name__ == "__main__":
    main()
