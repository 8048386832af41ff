"""Made-up meters that send a reading every 15 minutes for 400 days, from November 2025."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from measure.cluster import Cluster

START_S, DAYS, SLOTS = 1_761_955_200, 400, 96
METERS_PER_COLLECTOR, WRITERS = 100, 8
TIME = pa.timestamp("us", "UTC")
DAY_ANGLE = np.arange(SLOTS) / SLOTS * 2 * np.pi
DAY_SHAPE = 1 + 0.5 * np.sin(DAY_ANGLE - DAY_ANGLE[40]) + 0.3 * np.sin(2 * DAY_ANGLE)
READINGS = """CREATE TABLE readings (ts timestamptz NOT NULL, meter int NOT NULL,
    kw float8 NOT NULL, kvar float8 NOT NULL, voltage float8 NOT NULL, quality smallint NOT NULL)"""
DIMENSIONS = [
    "CREATE TABLE meters (meter int PRIMARY KEY, feeder int, district text, kind text, tariff int)",
    """CREATE TABLE prices (tariff int, valid_from timestamptz, price float8,
        PRIMARY KEY (tariff, valid_from))""",
]


def mix(numbers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    numbers = (numbers + np.uint64(0x1234567)) * np.uint64(0x9E3779B97F4A7C15)
    numbers = (numbers ^ (numbers >> np.uint64(31))) * np.uint64(0xD1342543DE82EF95)
    return numbers ^ (numbers >> np.uint64(29))


def readings(meters: range, days: range) -> pa.Table:
    """By meter and then by time. The rows are the same however they are cut."""
    meter = np.arange(meters.start, meters.stop, dtype=np.uint64)[:, None]
    day = np.arange(days.start, days.stop, dtype=np.uint64)
    slot = np.arange(days.start * SLOTS, days.stop * SLOTS, dtype=np.uint64)[None, :]
    noise = mix((meter << np.uint64(20)) + slot)

    def bits(first: int, count: int) -> NDArray[np.int32]:
        return ((noise >> np.uint64(first)) & np.uint64((1 << count) - 1)).astype(np.int32)

    size = 0.25 * np.exp(4.5 * (mix(meter) % 1000 / 1000) ** 4)
    season = (1 + 0.35 * np.cos((slot / SLOTS - 75) / 365 * 2 * np.pi)) * (1 + slot / SLOTS / 9000)
    kw = size * (DAY_SHAPE[slot % SLOTS] * season) * (0.6 + bits(0, 10) / 1280)
    volts = 2260 + (mix(meter) % 60).astype(np.int32) + bits(10, 5) + bits(15, 5)
    volts += 380 * (bits(40, 20) == 7)
    # One reading in 512 is lost, and so is one meter's day in 2,000.
    is_away = mix((meter << np.uint64(30)) + day) % 2000 == 0
    kept = (bits(20, 9) != 0) & ~np.repeat(is_away, SLOTS, axis=1)
    micros = (START_S + slot.astype(np.int64) * 900) * 10**6
    columns = {
        "ts": pa.array(np.broadcast_to(micros, kept.shape)[kept], TIME),
        "meter": np.broadcast_to(meter.astype(np.int32), kept.shape)[kept],
        "kw": np.rint(kw * 1000)[kept] / 1000,
        "kvar": np.rint(kw * (15 + bits(29, 4)))[kept] / 100,
        "voltage": volts[kept] / 10,
        "quality": ((bits(33, 7) == 0) * (1 + bits(60, 2)))[kept].astype(np.int16),
    }
    return pa.table(columns)


def dimensions(count: int) -> dict[str, pa.Table]:
    meter, quarter = np.arange(count, dtype=np.int32), np.arange(DAYS * 24 * 4)
    # Meters are numbered as they were bought, so a feeder's are scattered.
    feeder = (mix(meter.astype(np.uint64) + np.uint64(1 << 40)) % 200).astype(np.int32)
    meters = {
        "meter": meter,
        "feeder": feeder,
        "district": [f"district-{it // 10:02}" for it in feeder],
        "kind": np.array(["home", "home", "home", "shop", "farm", "works"])[meter % 6],
        "tariff": meter % 4,
    }
    prices = {
        "tariff": (quarter % 4).astype(np.int32),
        "valid_from": pa.array((START_S + quarter // 4 * 3600) * 10**6, TIME),
        "price": (mix(quarter.astype(np.uint64)) % 3000 + 500) / 10_000,
    }
    return {"meters": pa.table(meters), "prices": pa.table(prices)}


def for_peers(meters: int) -> Iterator[tuple[str, pa.Table]]:
    """Each table's rows. Those of a month are sorted by meter and time, as suits both peers."""
    yield from dimensions(meters).items()
    firsts = np.arange("2025-11", "2027-01", dtype="datetime64[M]").astype("datetime64[D]")
    cuts = [range(first, min(first + 20, meters)) for first in range(0, meters, 20)]
    for start, end in pairwise([*(firsts - firsts[0]).astype(int), DAYS]):
        with ThreadPoolExecutor(WRITERS) as pool:
            months = [range(start, end)] * len(cuts)
            yield "readings", pa.concat_tables(pool.map(readings, cuts, months))


def load(nodes: Cluster, meters: int) -> None:
    """Each collector writes a day at a time. As in a stream that never pauses, no row moves."""
    with nodes.cursor(0) as cursor:
        options = " WITH (shard_by = 'meter', time_column = 'ts')"
        for sql in ["ALTER SYSTEM SET compaction_delay = '1 day'", READINGS + options, *DIMENSIONS]:
            cursor.execute(sql)
        for table, rows in dimensions(meters).items():
            cursor.execute("BEGIN")
            cursor.adbc_ingest(table, rows, mode="append")
            cursor.execute("COMMIT")

    def write(writer: int, days: range) -> None:
        firsts = range(0, meters, METERS_PER_COLLECTOR)[writer::WRITERS]
        with nodes.cursor(writer) as cursor:
            for day, first in ((day, first) for day in days for first in firsts):
                own = range(first, min(first + METERS_PER_COLLECTOR, meters))
                cursor.execute(f"BEGIN; SET LOCAL write_id = 'collector-{first}:{day + 1}'")
                cursor.adbc_ingest("readings", readings(own, range(day, day + 1)), mode="append")
                cursor.execute("COMMIT")

    with ThreadPoolExecutor(WRITERS) as pool:
        for first in range(0, DAYS, 4):
            list(pool.map(write, range(WRITERS), [range(first, first + 4)] * WRITERS))
    with nodes.cursor(0) as cursor:
        cursor.execute("FLUSH")
