"""Times reads of views and keyed tables at several sizes, and checks each against a full scan."""

import argparse
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psycopg

from . import binary, cluster

Connection = psycopg.Connection[tuple[object, ...]]
SITES = 200
WRITE_ROWS = 500_000
RUNS = 7


def timed(connection: Connection, sql: str) -> tuple[float, list[str]]:
    began = time.perf_counter()
    rows = connection.execute(sql).fetchall()
    return (time.perf_counter() - began) * 1000, sorted(map(repr, rows))


def report(connection: Connection, size: str, select: str, condition: str, rest: str = "") -> None:
    runs = [timed(connection, f"{select} WHERE {condition} {rest}") for _ in range(1 + RUNS)]
    # No read can skip anything by this form of the condition.
    scan_ms, expected = timed(connection, f"{select} WHERE ({condition})::int = 1 {rest}")
    if any(rows != expected for _, rows in runs):
        raise SystemExit(f"wrong answer for {condition}")
    first, *later = (ms for ms, _ in runs)
    print(
        f"{size}: {len(expected):6} rows, first {first:7.1f} ms,"
        f" then {statistics.median(later):7.1f} (worst {max(later):7.1f}),"
        f" full scan {scan_ms:7.1f}: {condition} {rest}",
        flush=True,
    )


def insert(connection: Connection, table: str, columns: str, start: int, end: int) -> None:
    for first in range(start, end, WRITE_ROWS):
        series = f"generate_series({first}, {min(end, first + WRITE_ROWS) - 1}) AS s (i)"
        connection.execute(f"INSERT INTO {table} SELECT {columns} FROM {series}")
    connection.execute("FLUSH")


def last_hour(connection: Connection, days: list[int]) -> None:
    connection.execute("CREATE TABLE readings (ts timestamptz, site int, kw float8)")
    connection.execute(
        "CREATE MATERIALIZED VIEW load AS SELECT site, date_trunc('minute', ts) AS minute,"
        " sum(kw) AS kw, count(*) AS n FROM readings GROUP BY 1, 2"
    )
    start, stored = f"date_trunc('day', now()) - interval '{days[-1]} days'", 0
    for age in days:
        row = f"{start} + i / {SITES} * interval '1 minute', i % {SITES}, i::int8 * 7919 % 100003"
        insert(connection, "readings", row, stored, age * 1440 * SITES)
        stored, hour = age * 1440 * SITES, f"minute >= {start} + interval '{age * 24 - 1} hours'"
        time.sleep(3)
        size = f"{age:3} days"
        report(connection, size, "SELECT * FROM load", hour)
        report(connection, size, "SELECT minute, sum(kw) FROM load", hour, "GROUP BY 1 ORDER BY 1")
        report(connection, size, "SELECT * FROM load", "kw > 100000")


def other_columns(connection: Connection, millions: list[int]) -> None:
    connection.execute(
        "CREATE TABLE meters (id int PRIMARY KEY, serial text, site int, rating real,"
        " price numeric(12, 2), installed timestamptz)"
    )
    row = (
        "i, 'M-' || i::int8 * 48271 % 2147483647, i::int8 * 7919 % 50021,"
        " i::int8 * 104729 % 1000003, i::int8 * 31 % 999983 / 100.0,"
        " timestamptz '2020-01-01' + i * interval '1 second'"
    )
    stored = 0
    for size in millions:
        insert(connection, "meters", row, stored, size * 1_000_000)
        stored = size * 1_000_000
        time.sleep(3)
        for condition in [
            "serial = 'M-59566414'",
            "site IN (7, 4000, 31000)",
            "rating > 999990",
            "price BETWEEN 50 AND 50.10",
            "installed BETWEEN '2020-01-02 10:00' AND '2020-01-02 10:10'",
        ]:
            report(connection, f"{size:3}M rows", "SELECT * FROM meters", condition)


def rate(url: str, script: Path, mode: str, seconds: int) -> float:
    options = ["-n", "-c", "50", "-j", "4", "-M", mode, "-T", str(seconds), "-f", str(script)]
    output = subprocess.run(["pgbench", *options, url], capture_output=True, text=True, check=True)
    return float(re.findall(r"tps = ([\d.]+)", output.stdout)[0])


def points(nodes: cluster.Cluster, folder: Path, thousands: int, seconds: int) -> None:
    """A read that finds no row, or a wrong one, stops pgbench."""
    urls = {"Tidemark": nodes.url(0)}
    if "TIDEMARK_POSTGRES" in os.environ:
        urls["PostgreSQL"] = os.environ["TIDEMARK_POSTGRES"]
    keys, view = thousands * 1000, f"totals_{thousands}"
    for name, url in urls.items():
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(f"CREATE TABLE {view}_rows (meter int, kwh int)")
            connection.execute(
                f"INSERT INTO {view}_rows SELECT i % {keys}, i"
                f" FROM generate_series(0, {2 * keys - 1}) s (i)"
            )
            connection.execute(
                f"CREATE MATERIALIZED VIEW {view} AS"
                f" SELECT meter, sum(kwh) AS kwh, count(*) AS n FROM {view}_rows GROUP BY 1"
            )
            if name == "PostgreSQL":
                connection.execute(f"CREATE UNIQUE INDEX ON {view} (meter); ANALYZE {view}")
    script = folder / "point.sql"
    script.write_text(
        f"\\set k random(0, {keys - 1})\nSELECT * FROM {view} WHERE meter = :k \\gset\n"
        f"\\set right 1 / (CASE WHEN :kwh = 2 * :k + {keys} THEN 1 ELSE 0 END)\n"
    )
    for mode in ["prepared", "simple"]:
        cpu_before_s = nodes.cpu_s()
        runs = [[rate(url, script, mode, seconds) for url in urls.values()] for _ in range(3)]
        cpu_us = (nodes.cpu_s() - cpu_before_s) * 1e6 / sum(run[0] * seconds for run in runs)
        print(f"{keys:8} rows, {mode:8}, the nodes' CPU for a read: {cpu_us:.0f} µs")
        for name, rates in zip(urls, zip(*runs, strict=True), strict=True):
            print(
                f"{keys:8} rows, {mode:8}, {name:10}: {sorted(map(round, rates))} reads/s",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["last-hour", "other-columns", "points"])
    parser.add_argument(
        "sizes", type=int, nargs="+", help="ascending days, millions of rows, or thousands of rows"
    )
    binary.add_options(parser)
    parser.add_argument("--memory", default="8GiB")
    parser.add_argument("--nodes", default="3")
    parser.add_argument("--seconds", type=int, default=5, help="of each run of point reads")
    options = parser.parse_args()
    program, arguments = (
        binary.prepare(options),
        ["--memory", options.memory, "--nodes", options.nodes],
    )
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        cluster.start(program, Path(folder) / "data", *arguments) as nodes,
    ):
        if options.case == "points":
            for size in options.sizes:
                points(nodes, Path(folder), size, options.seconds)
            return
        cases: dict[str, Callable[[Connection, list[int]], None]] = {
            "last-hour": last_hour,
            "other-columns": other_columns,
        }
        with psycopg.connect(nodes.url(0), autocommit=True, prepare_threshold=None) as connection:
            cases[options.case](connection, options.sizes)


if __name__ == "__main__":
    main()
