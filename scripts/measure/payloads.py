"""Times statements of JSON, arrays, uuids and calendars on one node and on PostgreSQL, by CPU time.

Both must give the same answer. PostgreSQL runs each in one process, which costs it the least.
"""

import argparse
import os
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import psycopg

from . import binary, cluster

EVENTS = """CREATE TABLE events AS SELECT n, n % 1000 AS site, md5(n::text)::uuid AS id,
  doc::jsonb AS body, doc::json AS raw, ARRAY[n % 7, n % 11, n % 13] AS codes,
  ARRAY['t' || n % 5, 'u' || n % 50] AS tags, ts, ts::date::text AS day,
  (ARRAY['Europe/Berlin', 'America/New_York', 'Asia/Tokyo'])[n % 3 + 1] AS tz,
  CASE WHEN n % 4 = 0 THEN 'infinity' ELSE ts END AS until
FROM (SELECT n, timestamptz '2024-01-01Z' + n * interval '7.0123 s' AS ts,
  '{{"fw": "2.' || n % 9 || '", "meter": ' || n || ', "ok": true, "site": {{"name": "s' || n % 1000
  || '", "zone": 4}}, "volts": [229.5, 23' || n % 10 || '.1, 228.0]}}' AS doc
  FROM generate_series(1, {rows}) n) z"""
SETUP = [
    "CREATE TABLE tree (n int PRIMARY KEY, parent int, total int)",
    "INSERT INTO tree SELECT n, n / 8, 0 FROM events WHERE n <= {rows} / 10",
]
QUERIES = {
    "sum of integers": "sum(n) FROM events",
    "uuid =": "count(*) FROM events WHERE id = md5('7')::uuid",
    "uuid distinct": "count(DISTINCT id) FROM events",
    "uuid to text and back": "count(id::text::uuid) FROM events",
    "jsonb ->>": "body ->> 'fw', count(*) FROM events GROUP BY 1",
    "jsonb #>>": "max(body #>> '{site,name}') FROM events",
    "jsonb @>": """count(*) FROM events WHERE body @> '{"fw": "2.1"}'""",
    "jsonb ?": "count(*) FROM events WHERE body ? 'ok'",
    "jsonb =": """count(*) FROM events WHERE body = '{"fw": "2.1"}'""",
    "jsonb as a key": "body -> 'site', count(*) FROM events GROUP BY 1",
    "jsonb ||": """count(body || '{"seen": 1}') FROM events""",
    "jsonb -": "count(body - 'ok') FROM events",
    "jsonb_set": "count(jsonb_set(body, '{site,zone}', '5')) FROM events",
    "jsonb_typeof": "max(jsonb_typeof(body)) FROM events",
    "jsonb_build_object": "count(jsonb_build_object('n', n, 'tz', tz)) FROM events",
    "jsonb_array_elements": "sum(v::numeric) FROM events, jsonb_array_elements(body -> 'volts') v",
    "jsonb_agg": "site, jsonb_array_length(jsonb_agg(n)) FROM events GROUP BY 1",
    "json ->>": "max(raw ->> 'fw') FROM events",
    "json to jsonb": "count(raw::jsonb) FROM events",
    "array subscript": "sum(codes[2]) FROM events",
    "array = ANY": "count(*) FROM events WHERE 5 = ANY (codes)",
    "array @>": "count(*) FROM events WHERE tags @> '{t1}'",
    "array &&": "count(*) FROM events WHERE codes && '{5,12}'",
    "array as a key": "codes, count(*) FROM events GROUP BY 1",
    "unnest": "tag, count(*) FROM events, unnest(tags) tag GROUP BY 1",
    "array_agg": "site, (array_agg(n ORDER BY n))[2] FROM events GROUP BY 1",
    "time": "count(*) FROM events WHERE ts::time >= '17:00'",
    "timestamp(0)": "max(ts::timestamptz(0)) FROM events",
    "zone from a column": "max(date_trunc('day', ts, tz)), max(ts AT TIME ZONE tz) FROM events",
    "series by day": "max(g) FROM events, generate_series(ts, ts + interval '2 days', '1 day') g",
    "series by month": "max(g) FROM events, generate_series(ts, ts + interval '70 d', '1 month') g",
    "to_date": "max(to_date(day, 'YYYY-MM-DD')) FROM events",
    "infinite times": "count(*) FROM events WHERE isfinite(until + interval '1 hour')",
    "lag with a default": """sum(x) FROM
        (SELECT lag(n, 1, site) OVER (PARTITION BY site ORDER BY n) AS x FROM events) z""",
}
STATEMENTS = {name: f"SELECT {query}" for name, query in QUERIES.items()} | {
    "WITH RECURSIVE": """WITH RECURSIVE below (n) AS (SELECT 0 UNION ALL
        SELECT tree.n FROM tree JOIN below ON parent = below.n) SELECT count(*) FROM below""",
    "MERGE": """MERGE INTO tree USING (SELECT n / 5 AS n FROM events WHERE n % 10 = 0) e
        ON tree.n = e.n WHEN MATCHED THEN UPDATE SET total = total + 1
        WHEN NOT MATCHED THEN INSERT VALUES (e.n, 0, 0)""",
}


@dataclass
class System:
    connection: psycopg.Connection[tuple[object, ...]]
    cpu_s: Callable[[], float]

    def time(self, sql: str, repeats: int) -> tuple[float, object]:
        """The milliseconds of CPU that one run takes, and its answer."""
        before = self.cpu_s()
        cursors = [self.connection.execute(sql.encode(), prepare=False) for _ in range(repeats)]
        spent_ms = (self.cpu_s() - before) * 1000 / repeats
        last = cursors[-1]
        return spent_ms, sorted(map(repr, last)) if last.description else last.rowcount


def compare(systems: list[System], rows: int, runs: int, only: str) -> None:
    for system, settle in zip(systems, ["FLUSH", "VACUUM ANALYZE"], strict=True):
        for sql in ["SET TIME ZONE 'Europe/Berlin'", EVENTS, *SETUP, settle]:
            system.time(sql.format(rows=rows), 1)
    # CPU time comes in ticks of 10 ms.
    repeats = max(1, 40_000 // rows)
    print(f"| ms of CPU, {rows:,} rows | Tidemark | PostgreSQL |\n|---|---|---|")
    for name, sql in STATEMENTS.items():
        if only not in name:
            continue
        times = []
        for _ in range(runs):
            (ours, answer), (theirs, expected) = (it.time(sql, repeats) for it in systems)
            if answer != expected:
                raise SystemExit(f"{name} gave {answer}, and not {expected}")
            times.append((ours, theirs))
        spans = (f"{min(it):.5g} to {max(it):.5g}" for it in zip(*times, strict=True))
        print("|", " | ".join([name.replace("|", r"\|"), *spans]), "|", flush=True)
    for system in systems:
        system.time("DROP TABLE events, tree", 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    binary.add_options(parser)
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 2_000_000])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", default="", help="a part of the statements' names")
    args = parser.parse_args()
    program = binary.prepare(args)
    with (
        tempfile.TemporaryDirectory(dir=args.dir) as folder,
        cluster.start(program, Path(folder), "--nodes", "1", "--memory", "8GiB") as node,
        psycopg.connect(node.url(0), autocommit=True) as ours,
        psycopg.connect(os.environ["TIDEMARK_POSTGRES"], autocommit=True) as theirs,
    ):
        theirs.execute("SET max_parallel_workers_per_gather = 0; SET work_mem = '256MB'")
        postgres = System(theirs, lambda: cluster.cpu_s([theirs.info.backend_pid]))
        for rows in args.rows:
            compare([System(ours, node.cpu_s), postgres], rows, args.runs, args.only)


if __name__ == "__main__":
    main()
