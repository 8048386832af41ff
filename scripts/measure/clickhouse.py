"""One timed run of ClickHouse's engine.

The engine has a process to itself, whose whole CPU time is what is counted. This process makes the
rows and lays out each second's as a file in memory, in ClickHouse's own Native format.
"""

import multiprocessing
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import pyarrow as pa

from measure.cascade import KINDS, STORAGE, Cascade

COLUMNS = {
    "ts": "DateTime64(6, 'UTC')",
    "substation_id": "Int32",
    "feeder": "Int16",
    "phase": "Int16",
    "voltage": "Float64",
    "current_a": "Float64",
    "power_kw": "Float64",
    "frequency_hz": "Nullable(Float64)",
    "quality": "Int16",
}
# The timed table has the codecs that cost the least CPU, and its copy those that store the least.
CHEAP_CODECS = ["T64", "LZ4", "T64", "T64", "ALP", "ALP", "ALP", "LZ4", "T64"]
SMALL_CODECS = [
    "Delta, T64, ZSTD(3)",
    "Delta, ZSTD(3)",
    "T64, ZSTD(3)",
    "T64, ZSTD(3)",
    "ALP",
    "ALP",
    "ALP",
    "ALP, ZSTD(3)",
    "T64('bit'), ZSTD(3)",
]

SETTINGS = {
    "prefer_column_name_to_alias": 1,
    "parallel_view_processing": 1,
    "optimize_on_insert": 0,
    "async_insert": 0,
    "insert_deduplicate": 0,
    "deduplicate_insert": "'disable'",
    "min_insert_block_size_rows": 0,
    "min_insert_block_size_bytes": 0,
    "min_insert_block_size_rows_for_materialized_views": 100_000_000,
    "min_insert_block_size_bytes_for_materialized_views": 100_000_000_000,
    "max_block_size": 10_000_000,
    "max_threads": 4,
    "enable_adaptive_aggregator": 0,
    "group_by_two_level_threshold": 0,
    "group_by_two_level_threshold_bytes": 0,
    "min_count_to_compile_expression": 0,
    "min_count_to_compile_aggregate_expression": 0,
    "min_count_to_compile_sort_description": 0,
    "query_profiler_real_time_period_ns": 0,
    "query_profiler_cpu_time_period_ns": 0,
}
# Huge pages, and memory that is kept between inserts, spare it most of its page faults.
JEMALLOC = "thp:always,oversize_threshold:0,narenas:2,percpu_arena:disabled,dirty_decay_ms:30000"
SERVER_CONFIG = """<clickhouse>
  <send_crash_reports><enabled>false</enabled></send_crash_reports>
  <background_pool_size>16</background_pool_size>
</clickhouse>"""
# An insert may take longer than the second that it holds.
INSERTERS = 6
IN_MEMORY = "/dev/shm" if os.path.isdir("/dev/shm") else None


@dataclass
class Outcome:
    rows: int
    cpu_s: float
    # The longest time from when a second's rows were due until they were saved.
    worst_delay_s: float
    bytes_per_row: float
    smallest_bytes_per_row: float | None


def readings_table(name: str, codecs: list[str]) -> str:
    columns = (
        f"{n} {kind} CODEC({c})" for (n, kind), c in zip(COLUMNS.items(), codecs, strict=True)
    )
    return (
        f"CREATE TABLE {name} ({', '.join(columns)}) ENGINE = MergeTree "
        f"ORDER BY (substation_id, ts) SETTINGS {STORAGE}, "
        "vertical_merge_algorithm_min_columns_to_activate = 1"
    )


def dimensions(folder: Path) -> Iterator[str]:
    for name, stored, derived in [
        ("districts", "name String, area String", ""),
        (
            "substations",
            "district_id UInt16, kind String, capacity_kw Float64",
            f", kind_id UInt8 EXPRESSION indexOf({KINDS}, kind)",
        ),
    ]:
        yield f"CREATE TABLE {name}_rows (id UInt64, {stored}) ENGINE = MergeTree ORDER BY id"
        yield f"INSERT INTO {name}_rows FROM INFILE '{folder / name}.csv' FORMAT CSV"
        yield (
            f"CREATE DICTIONARY {name} (id UInt64, {stored}{derived}) PRIMARY KEY id "
            f"SOURCE(CLICKHOUSE(TABLE '{name}_rows')) LAYOUT(FLAT()) LIFETIME(0)"
        )
        yield f"SYSTEM RELOAD DICTIONARY {name}"


def write_native(batch: pa.RecordBatch, path: Path) -> None:
    """One block: its size, then each column's name, type, null flags if any, and values."""

    def varint(number: int) -> bytes:
        more = varint(number >> 7) if number >= 0x80 else b""
        return bytes([number & 0x7F | (0x80 if more else 0)]) + more

    with path.open("wb") as file:
        file.write(varint(len(COLUMNS)) + varint(batch.num_rows))
        for name, kind in COLUMNS.items():
            file.write(varint(len(name)) + name.encode() + varint(len(kind)) + kind.encode())
            column = batch.column(name)
            if kind.startswith("Nullable"):
                file.write(column.is_null().to_numpy(zero_copy_only=False))
            file.write(column.buffers()[1][: batch.num_rows * column.type.byte_width])


class Engine:
    """ClickHouse, in this process. Each thread has its own connection."""

    def __init__(self, folder: Path) -> None:
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        import chdb  # noqa: PLC0415 (only the engine's process loads it)

        (folder / "config.xml").write_text(SERVER_CONFIG)
        address = f"{folder / 'data'}?config-file={folder / 'config.xml'}"
        self.connect: Callable[[], Any] = lambda: chdb.connect(address)
        self.local = threading.local()
        self.connections: list[Any] = []

    def query(self, sql: str, form: str = "TSV") -> bytes:
        if not hasattr(self.local, "connection"):
            self.local.connection = self.connect()
            self.connections.append(self.local.connection)
            self.query("SET " + ", ".join(f"{name} = {value}" for name, value in SETTINGS.items()))
        return bytes(self.local.connection.query(sql, form).bytes())

    def bytes_per_row(self, table: str) -> float:
        parts = f"system.parts WHERE active AND table = '{table}'"
        return float(self.query(f"SELECT sum(bytes_on_disk) / sum(rows) FROM {parts}"))

    def insert(self, path: Path, due: float) -> float:
        self.query(f"INSERT INTO readings SELECT * FROM file('{path}', Native)")
        path.unlink()
        return time.monotonic() - due

    def take_rows(self, seconds: Connection, linger_s: int) -> Outcome:
        """Inserts one file a second, then lets the merges that are due finish."""
        path = seconds.recv()
        start, cpu_at_start = time.monotonic(), time.process_time()
        inserts: list[Future[float]] = []
        with ThreadPoolExecutor(INSERTERS) as inserters:
            while path:
                due = start + len(inserts)
                time.sleep(max(0, due - time.monotonic()))
                inserts.append(inserters.submit(self.insert, path, due))
                if len(inserts) >= INSERTERS:
                    inserts[-INSERTERS].result()
                seconds.send("next")
                path = seconds.recv()
        worst_delay_s = max(insert.result() for insert in inserts)
        time.sleep(linger_s)
        cpu_s = time.process_time() - cpu_at_start
        rows = int(self.query("SELECT count() FROM readings"))
        return Outcome(rows, cpu_s, worst_delay_s, self.bytes_per_row("readings"), None)

    def smallest_bytes_per_row(self) -> float:
        self.query(readings_table("smallest", SMALL_CODECS))
        self.query(
            "INSERT INTO smallest SELECT * FROM readings ORDER BY substation_id, ts SETTINGS "
            "max_block_size = 65536, min_insert_block_size_rows = 16000000, max_insert_threads = 1"
        )
        return self.bytes_per_row("smallest")


def serve(
    folder: Path, cascade: Cascade, seconds: Connection, linger_s: int, shrink: bool
) -> Outcome:
    """The engine's process. It leaves each view in the folder, as an Arrow file."""
    with seconds:
        engine = Engine(folder)
        for sql in [
            *dimensions(folder),
            readings_table("readings", CHEAP_CODECS),
            *cascade.create(),
        ]:
            engine.query(sql)
        outcome = engine.take_rows(seconds, linger_s)
    for view, sql in cascade.reads.items():
        (folder / f"{view}.arrow").write_bytes(engine.query(sql, "Arrow"))
    if shrink:
        outcome.smallest_bytes_per_row = engine.smallest_bytes_per_row()
    for connection in engine.connections:
        connection.close()
    return outcome


def run(bench: list[str], cascade: Cascade, folder: Path, linger_s: int, shrink: bool) -> Outcome:
    """`bench` is the command of the run whose rows ClickHouse gets."""
    os.environ["JE_MALLOC_CONF"] = JEMALLOC
    ours, theirs = multiprocessing.Pipe()
    with (
        subprocess.Popen([*bench, "--export", str(folder)], stdout=subprocess.PIPE) as export,
        tempfile.TemporaryDirectory(dir=IN_MEMORY) as staging,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process,
        ours,
    ):
        # The keyed tables are written before the stream begins.
        batches = pa.ipc.open_stream(export.stdout)
        outcome = process.submit(serve, folder, cascade, theirs, linger_s, shrink)
        for second, batch in enumerate(batches):
            path = Path(staging, f"{second}.native")
            write_native(batch, path)
            ours.send(path)
            while not ours.poll(1):
                if outcome.done():
                    return outcome.result()
            ours.recv()
        ours.send(None)
        return outcome.result()
