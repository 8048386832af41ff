"""Promise: where rows tie, a view shows some of them and adds up others.

Trigger: a subquery picks among tied rows (ORDER BY ... LIMIT, DISTINCT ON, ntile, ASOF JOIN), and above
it is `sum(x) OVER ()`, a ROLLUP, or a sum beside array_agg or a DISTINCT aggregate.

Right result: any of the tied rows may be picked, but a total is that of the rows that are shown.
Each check below holds for every such choice, and for the same SQL run as a query.

The control has the same views over rows without ties.
"""

import sys

from _sql import CONTROL, rows, run, verdict

from lab import Cluster

KWH = {1: 900, 2: 90, 3: 9, 4: 1}
TOP = "(SELECT * FROM sites ORDER BY alarms DESC LIMIT 2) top"


def last_is_total(found: list) -> bool:
    return {row[-1] for row in found} == {sum(row[-2] for row in found)}


def ids_give_sum(found: list) -> bool:
    return all(sum(KWH[id] for id in row[-2]) == row[-1] for row in found)


CASES = {
    "share_of_top": (f"SELECT id, kwh, sum(kwh) OVER () FROM {TOP}", last_is_total),
    "share_of_latest": (
        "SELECT meter, status, kw, sum(kw) OVER ()"
        " FROM (SELECT DISTINCT ON (meter) * FROM readings ORDER BY meter, ts DESC) latest",
        last_is_total,
    ),
    "share_of_prices": (
        "SELECT kw, name, price, sum(price) OVER ()"
        " FROM readings r ASOF JOIN prices p ON r.meter = p.meter AND ts >= valid_from",
        last_is_total,
    ),
    "rollup_of_top": (
        f"SELECT id, sum(kwh) FROM {TOP} GROUP BY ROLLUP (id)",
        lambda found: sum(kwh if id else -kwh for id, kwh in found) == 0,
    ),
    "list_and_sum": (f"SELECT array_agg(id ORDER BY id), sum(kwh) FROM {TOP}", ids_give_sum),
    "halves": (
        "SELECT half, array_agg(id ORDER BY id), sum(kwh)"
        " FROM (SELECT *, ntile(2) OVER (ORDER BY alarms) AS half FROM sites) s GROUP BY half",
        ids_give_sum,
    ),
}
APART = int(CONTROL)
wrong = []
with Cluster(sys.argv[1]) as cluster:
    db = cluster.connect()
    run(
        db,
        "CREATE TABLE sites (id int PRIMARY KEY, kwh int, alarms int)",
        "CREATE TABLE readings (meter int, ts timestamptz, status text, kw int)",
        "CREATE TABLE prices (meter int, valid_from timestamptz, name text, price int)",
        f"INSERT INTO sites VALUES (1, 900, {5 + 2 * APART}), (2, 90, {5 + APART}), (3, 9, 5), (4, 1, 2)",
        f"INSERT INTO readings VALUES (1, '2026-02-0{1 + APART}Z', 'a', 100), (1, '2026-02-01Z', 'b', 1),"
        " (2, '2026-02-01Z', 'a', 10)",
        f"INSERT INTO prices VALUES (1, '2026-01-0{1 + APART}Z', 'a', 100), (1, '2026-01-01Z', 'b', 1)",
    )
    for name, (query, adds_up) in CASES.items():
        db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        for kind, found in (
            ("view", rows(db, f"SELECT * FROM {name}")),
            ("query", rows(db, query)),
        ):
            print(kind, name, found)
            if isinstance(found, str) or not found or not adds_up(found):
                wrong.append(f"{kind} {name} has {found}")
if wrong:
    wrong[0] = f"expected totals of the rows shown, but {wrong[0]}"
verdict(wrong, "every total is that of the rows shown")
