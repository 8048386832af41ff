"""Checks that a query gets the rows of its own epoch long after that has left the history.

The query waits behind another of its role, so its age does not depend on the machine's speed.
Meanwhile a keyed table changes every second, and a stream loses half its rows.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from measure import binary, cluster

SETUP = [
    b"CREATE TABLE readings (meter int, wh int) WITH (shard_by = 'meter')",
    b"CREATE TABLE meters (meter int PRIMARY KEY, rating int)",
    b"INSERT INTO readings SELECT g % 1000, 1 FROM generate_series(1, 400000) g",
    b"INSERT INTO meters SELECT g, 5 FROM generate_series(0, 999) g",
    b"CREATE ROLE ann LOGIN PASSWORD 'a long password'",
    b"GRANT SELECT ON readings, meters TO ann",
    b"ALTER ROLE ann SET max_running_queries = 1",
    b"FLUSH",
]
ENDLESS = b"SELECT count(*) FROM generate_series(1, 1e15::bigint) g WHERE g % 7 = 8"
QUERY = b"SELECT sum(wh * rating) FROM readings JOIN meters USING (meter)"


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/long-query", description=__doc__)
    binary.add_options(parser)
    parser.add_argument("--minutes", type=float, default=12, help="default: 12")
    options = parser.parse_args()
    program = binary.prepare(options)
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        cluster.start(program, Path(folder), "--nodes=3", "--memory=1GiB") as nodes,
        psycopg.connect(nodes.url(1), autocommit=True) as writer,
        ThreadPoolExecutor(2) as pool,
    ):
        for sql in SETUP:
            writer.execute(sql)
        first, second = (
            psycopg.connect(nodes.url(0), user="ann", password="a long password", autocommit=True)
            for _ in range(2)
        )
        pool.submit(first.execute, ENDLESS)
        time.sleep(2)
        answer = pool.submit(lambda: second.execute(QUERY).fetchall())
        time.sleep(2)
        until = time.monotonic() + 60 * options.minutes
        try:
            writer.execute("DELETE FROM readings WHERE meter < 500")
            while time.monotonic() < until and not answer.done():
                writer.execute("UPDATE meters SET rating = rating + 1")
                time.sleep(1)
            has_waited = not answer.done()
        finally:
            first.cancel()
        if answer.result() != [(2_000_000,)] or not has_waited:
            raise SystemExit(f"it gave {answer.result()}, and waited: {has_waited}")
    print(f"answered at its own epoch after {options.minutes:g} minutes")


if __name__ == "__main__":
    main()
