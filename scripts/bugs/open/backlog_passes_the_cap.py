"""Promise: `--memory` caps a node's resident memory.

Trigger: a node of 512 MiB reads a backlog of 12 partitions: records of two fields for a table of
1,000 columns; records that alternate with tombstones, for a table of 100; and batches of 60 MB.
Right: it stays under the cap, and has every row.
Control: the tables have 5 columns, and the batches 600 kB.
"""

import sys
from pathlib import Path

from _kafka import Kafka, status, until, verdict

import lab

CONTROL = "--control" in sys.argv


def columns(count):
    return ", ".join(f"c{n} numeric(12,3)" for n in range(5 if CONTROL else count))


def row(id, more=""):
    return id, f'{{"id": {id}, "c1": 1, "more": "{more}"}}'


def peak():
    lines = Path(f"/proc/{cluster.nodes[1].process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) >> 10


CASES = {
    "wide": (f"id int, {columns(1000)}", map(row, range(300_000)), 300_000),
    "tombstones": (
        f"id int PRIMARY KEY, {columns(100)}",
        (it for id in range(60_000) for it in (row(id), (id - 120, None))),
        120,
    ),
    "batches": (
        "id int",
        (row(id, "x" * (600_000 if CONTROL else 60_000_000)) for id in range(24)),
        24,
    ),
}

with Kafka() as kafka:
    peaks = {}
    for name, (table, records, rows) in CASES.items():
        kafka.topic(name, 12)
        large = {
            "message.max.bytes": 10**8,
            "queue.buffering.max.messages": 10**6,
            "queue.buffering.max.kbytes": 2 * 10**6,
        }
        producer = kafka.producer({"compression.type": "zstd", "linger.ms": 100} | large)
        for id, value in records:
            producer.produce(name, value, str(id), id % 12)
        assert producer.flush(60) == 0
        with lab.Cluster(sys.argv[1], nodes=1, memory="512MiB") as cluster:
            db = cluster.connect()
            db.execute(f"CREATE TABLE t ({table})")
            db.execute("CREATE SOURCE s INTO t FROM " + kafka.options(name))
            until(lambda: status(db, "s")[1] == 0, 10)
            assert until(lambda: peak() > 512 or status(db, "s")[1] == 0, 90), (
                name,
                status(db, "s")[:3],
                peak(),
            )
            peaks[name] = peak()
            if peaks[name] <= 512:
                db.execute("FLUSH")
                assert db.execute("SELECT count(*) FROM t").fetchone() == (rows,)

verdict(
    max(peaks.values()) > 512 and f"nodes with --memory 512MiB took {peaks} MiB",
    f"they took {peaks} MiB",
)
