"""A view that sums readings by the price of their period stays within --memory.

Trigger: 20,000 quarter-hourly readings of two zones, and a price for each zone and hour.
Expected: the view's sums equal the query's, and the node stays within 512 MiB.
"""

import sys

from _cap import Limit, send

from lab import Cluster

CAP_MIB = 512
SETUP = [
    "CREATE TABLE readings (zone int, ts timestamptz, wh int)",
    """INSERT INTO readings SELECT n % 2, timestamptz '2020-01-01Z' + n / 2 * interval '15 min', n % 97
        FROM generate_series(0, 19999) n""",
    "CREATE TABLE prices (zone int, since timestamptz, until timestamptz, cents int)",
    """INSERT INTO prices SELECT n % 2, timestamptz '2020-01-01Z' + n / 2 * interval '1 hour',
        timestamptz '2020-01-01 01:00Z' + n / 2 * interval '1 hour', n % 37
        FROM generate_series(0, 4999) n""",
    "FLUSH",
]
SUMS = "SELECT cents, sum(wh) FROM readings r {} prices p ON p.zone = r.zone AND {} GROUP BY cents"
JOINS = [("JOIN", "ts >= since AND ts < until"), ("ASOF JOIN", "ts >= since")]
DIGEST = "SELECT count(*), sum(cents * sum) FROM ({}) q"

with (
    Cluster(sys.argv[1], nodes=1, memory=f"{CAP_MIB}MiB") as cluster,
    Limit(cluster, 2 * CAP_MIB) as limit,
):
    db, outcomes = cluster.connect(), []
    for statement in SETUP:
        db.execute(statement)
    expected = send(db, DIGEST.format(SUMS.format(*JOINS[0])))
    for number, join in enumerate(JOINS):
        send(db, f"CREATE MATERIALIZED VIEW v{number} AS {SUMS.format(*join)}")
        outcomes.append(send(db, DIGEST.format(f"SELECT * FROM v{number}")))
if limit.peak > CAP_MIB or outcomes != [expected] * len(JOINS) or expected[0] != 37:
    print(f"BUG: expected {expected} within {CAP_MIB} MiB; got {outcomes} and {limit.peak}")
    sys.exit(1)
print(f"HOLDS: both views are right, and the peak was {limit.peak} MiB")
