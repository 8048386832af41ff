"""Large statements, backfills and corrections under kills, pauses, partitions and power cuts.

The history check's statements are too small to be spooled, and its backfills too short to be
paused. Here each write is named and sent until it succeeds, so every total is known.

Needs root, iproute2, nftables and e2fsprogs. Set KEEP=1 to keep the nodes' logs.
"""

import argparse
import random
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg

from lab import Cluster

BATCH_ROWS, KEYS, READINGS = 1_100_000, 150_000, 2_000_000
PATIENCE_S = 300
PASSING = (None, "40001", "40003", "57P01", "57P03")

DEFINITIONS = [
    "CREATE TABLE batches (batch int, n int)",
    "CREATE TABLE batch_log (batch int)",
    """CREATE MATERIALIZED VIEW batch_sums AS
       SELECT batch, n % 100 AS k, count(*), sum(n) FROM batches GROUP BY 1, 2""",
    "CREATE TABLE keyed (k int PRIMARY KEY, round int, padding text)",
    "CREATE TABLE round_log (round int)",
    """CREATE MATERIALIZED VIEW keyed_sums AS
       SELECT count(*), sum(round), sum(length(padding)) AS bytes FROM keyed""",
    "CREATE TABLE readings (site int, id int, kw bigint) WITH (shard_by = 'site')",
    "CREATE TABLE sites AS SELECT g AS site, g % 7 AS district FROM generate_series(0, 999) g",
    f"INSERT INTO readings SELECT g % 1000, g, g FROM generate_series(1, {READINGS}) g",
]
BACKFILLED = [
    "SELECT site, count(*), sum(kw), min(kw), max(kw) FROM readings GROUP BY 1",
    "SELECT id, kw FROM readings ORDER BY kw DESC, id LIMIT 5",
    "SELECT district, sum(kw), max(kw) FROM readings JOIN sites USING (site) GROUP BY 1",
    "SELECT site % 10 AS k, count(DISTINCT kw % 5000), min(kw) FROM readings GROUP BY 1",
]
# Each of these is true at every epoch.
INVARIANTS = [
    f"""SELECT count(*) = (SELECT count(*) * {BATCH_ROWS} FROM batch_log)
        AND sum(n) IS NOT DISTINCT FROM (SELECT sum(sum) FROM batch_sums) FROM batches""",
    f"""SELECT (SELECT coalesce(sum(count), 0) FROM batch_sums) = count(*) * {BATCH_ROWS}
        AND count(*) = count(DISTINCT batch) FROM batch_log""",
    f"""SELECT count(*) IN (0, {KEYS}) AND count(*) = (SELECT count FROM keyed_sums)
        AND sum(round) IS NOT DISTINCT FROM (SELECT sum FROM keyed_sums)
        AND sum(round) IS NOT DISTINCT FROM (SELECT max(round) * {KEYS} FROM round_log)
        FROM keyed""",
]


class Run:
    def __init__(self, cluster: Cluster, seconds: float, seed: int) -> None:
        self.cluster, self.random = cluster, random.Random(seed)
        self.until, self.counts = time.monotonic() + seconds, Counter()
        self.broken = threading.Event()

    def goes_on(self) -> bool:
        return time.monotonic() < self.until and not self.broken.is_set()

    def send(self, sql: str, done_if: tuple[str, ...] = ()) -> list[tuple]:
        """Sends a text through any node until it succeeds, or gets one of these codes."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                with self.cluster.connect(self.random.choice(list(self.cluster.nodes))) as db:
                    cursor = db.execute(sql)
                    return cursor.fetchall() if cursor.description else []
            except psycopg.Error as error:
                if error.sqlstate in done_if:
                    return []
                if error.sqlstate not in PASSING or time.monotonic() > deadline:
                    raise AssertionError(f"{error.sqlstate} {error}: {sql}") from None
                self.counts[f"error {error.sqlstate}"] += 1
                time.sleep(0.3)

    def write(self, producer: str, number: int, sql: str) -> None:
        self.send(f"BEGIN; SET LOCAL write_id = '{producer}:{number}'; {sql}; COMMIT")
        self.counts[producer] += 1

    def expect(self, sql: str, rows: list[tuple]) -> None:
        self.send("FLUSH")
        assert (found := self.send(sql)) == rows, f"{found}, not {rows}: {sql}"

    def append(self) -> None:
        number, kept = 0, []
        while self.goes_on():
            number += 1
            sql = f"""INSERT INTO batch_log VALUES ({number});
                INSERT INTO batches SELECT {number}, generate_series(1, {BATCH_ROWS})"""
            self.write("batches", number, sql)
            kept.append((number, BATCH_ROWS))
            self.expect("SELECT batch, count(*) FROM batches GROUP BY 1 ORDER BY 1", kept)

    def rewrite(self) -> None:
        number = 0
        while self.goes_on():
            number += 1
            sql = "UPDATE keyed SET round = round + 1"
            if number % 4 == 1:
                sql = f"""TRUNCATE keyed; INSERT INTO keyed
                    SELECT g, {number}, repeat('x', 100) FROM generate_series(1, {KEYS}) g"""
            self.write("rounds", number, f"{sql}; INSERT INTO round_log VALUES ({number})")
            self.expect("TABLE keyed_sums", [(KEYS, KEYS * number, KEYS * 100)])

    def correct(self) -> None:
        """Takes the extremes at both ends, so that rows before and behind a backfill change."""
        number, total = 0, READINGS * (READINGS + 1) // 2
        while self.goes_on():
            number += 1
            top = READINGS + 1 - number
            self.write("deletes", number, f"DELETE FROM readings WHERE id = {top}")
            sql = f"UPDATE readings SET kw = kw + 5000 WHERE id = {number}"
            self.write("updates", number, sql)
            total += 5000 - top
            self.expect("SELECT count(*), sum(kw) FROM readings", [(READINGS - number, total)])

    def backfill(self) -> None:
        number = 0
        while self.goes_on():
            number += 1
            view, query = f"filled_{number}", self.random.choice(BACKFILLED)
            differences = f"""SELECT count(*) FROM ((TABLE {view} EXCEPT ALL ({query}))
                UNION ALL (({query}) EXCEPT ALL TABLE {view})) d"""
            # A backfill outlasts its client, so an earlier try may be under way or done.
            deadline, found = time.monotonic() + PATIENCE_S, []
            while not found and time.monotonic() < deadline:
                self.send(f"CREATE MATERIALIZED VIEW {view} AS {query}", ("42P07", "55000"))
                found = self.send(differences, ("42P01",))
                time.sleep(0.5)
            assert found == [(0,)], f"{found} rows differ: {query}"
            self.expect(differences, [(0,)])
            self.send(f"DROP MATERIALIZED VIEW IF EXISTS {view}")
            self.counts["backfills"] += 1

    def watch(self) -> None:
        while self.goes_on():
            for sql in INVARIANTS:
                assert self.send(sql) == [(True,)], f"a part was read: {sql}"
                self.counts["reads"] += 1
            time.sleep(0.5)

    def strike(self) -> None:
        cluster, everyone = self.cluster, list(self.cluster.nodes)
        while self.goes_on():
            time.sleep(self.random.uniform(3, 12))
            fault = self.random.choice(["kill", "power_cut", "pause", "split"])
            struck = [self.random.choice(everyone)]
            if fault in ("kill", "power_cut") and self.random.random() < 0.4:
                struck = everyone
            print(time.strftime("%T"), fault, struck, flush=True)
            getattr(cluster, fault)(*struck)
            time.sleep(self.random.uniform(0, 6))
            mend = {"pause": cluster.resume, "split": lambda _: cluster.heal()}
            for n in struck:
                mend.get(fault, cluster.start)(n)
            cluster.wait_whole()
            assert all(map(cluster.alive, everyone)), "a node has exited by itself"
            self.counts["faults"] += 1

    def play(self, part: Callable[[], None]) -> None:
        try:
            part()
        except Exception as error:
            self.broken.set()
            print(f"BROKEN in {part.__name__} at {time.strftime('%T')}: {error!r}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser("lab-large", description=__doc__)
    parser.add_argument("--binary", required=True, help="a release build")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=240)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with Cluster(args.binary, args.nodes, "384MiB", disk="8G") as cluster:
        run = Run(cluster, args.seconds, args.seed)
        for sql in DEFINITIONS:
            run.send(sql)
        parts = [run.append, run.rewrite, run.correct, run.backfill, run.watch, run.strike]
        with ThreadPoolExecutor(len(parts)) as pool:
            list(pool.map(run.play, parts))
    print(", ".join(f"{count} {what}" for what, count in sorted(run.counts.items())))
    print("A promise was broken." if run.broken.is_set() else "Every promise held.")
    return run.broken.is_set()


if __name__ == "__main__":
    sys.exit(main())
