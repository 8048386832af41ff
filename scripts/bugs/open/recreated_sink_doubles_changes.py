"""Promise: a topic has each epoch once, and `DROP SINK` ends a sink.

Trigger: a sink is dropped and created again at once, as a deployment's script does, and a row is
inserted. Sixteen sinks do this over and over, for at most 100 s. There is no fault.
Right: after each reset, the topic has each row once.
Control: a second passes between the DROP and the CREATE.
"""

import functools
import json
import operator
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _kafka import Kafka, verdict

import lab

NAMES = [f"s{n}" for n in range(16)]


def recreate(name):
    db, deadline, count = cluster.connect(random.randint(1, 3)), time.monotonic() + 25, 0
    while time.monotonic() < deadline:
        time.sleep(0.5 + 0.2 * random.random())
        if db.execute("SELECT lag_epochs FROM system.sinks WHERE name = %s", [name]).fetchone() != (
            None,
        ):
            db.execute(f"DROP SINK {name}")
            time.sleep(1 if "--control" in sys.argv else 0)
            db.execute(f"CREATE SINK {name} FROM {name} INTO " + kafka.options(name))
            time.sleep(0.1 * random.random())
            db.execute(f"INSERT INTO {name} VALUES ({time.time_ns() // 10**6 % 10**9})")
            count += 1
    return count


def doubled(name):
    rows = set()
    for record in map(json.loads, kafka.read(name)):
        if record.get("reset"):
            rows.clear()
        elif record["diff"]:
            yield from [record] * (record["row"]["id"] in rows)
            rows.add(record["row"]["id"])


with Kafka() as kafka, lab.Cluster(sys.argv[1]) as cluster, ThreadPoolExecutor(len(NAMES)) as pool:
    with cluster.connect() as db:
        for name in NAMES:
            kafka.topic(name)
            db.execute(f"CREATE TABLE {name} (id int PRIMARY KEY)")
            db.execute(f"CREATE SINK {name} FROM {name} INTO " + kafka.options(name))
    tries = 0
    for _ in range(4):
        tries += sum(pool.map(recreate, NAMES))
        if twice := functools.reduce(
            operator.iadd, pool.map(lambda name: list(doubled(name)), NAMES), []
        ):
            break

verdict(
    twice
    and f"in {len(twice)} of {tries} tries a change came twice with no reset between, as {twice[0]}",
    f"{tries} tries",
)
