"""Promise: only a view's owner may replace it or erase its history. TRUNCATE on a table lets a role
remove that table's rows, and what those gave.

Trigger: a view adds a stream with a retention to a small table of adjustments. A loader whose only
right is TRUNCATE on the adjustments sends TRUNCATE adjustments WITH (forget_expired).
Right: 42501, or the view keeps what the other stream's expired rows gave it.
Control: a plain TRUNCATE.
"""

import sys

from _roles import CONTROL, attempt, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    admin = cluster.connect(1)
    users(admin, "loader")
    run(
        admin,
        "CREATE TABLE usage (ts timestamptz, kwh int) WITH (time_column = 'ts', retention = '90 days')",
        "CREATE TABLE adjustments (kwh int)",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(kwh) FROM (SELECT kwh FROM usage UNION ALL SELECT kwh FROM adjustments) x",
        "INSERT INTO usage VALUES (now() - interval '1 year', 1000000), (now(), 2)",
        "GRANT TRUNCATE ON adjustments TO loader",
        "FLUSH",
    )
    before = attempt(admin, "SELECT * FROM total")
    sql = "TRUNCATE adjustments" + ("" if CONTROL else " WITH (forget_expired)")
    print(attempt(login(cluster, "loader", 2), sql))
    after = attempt(admin, "SELECT * FROM total")
verdict(
    [
        f"a role with no right on the view or on usage took its history: expected {before}, got {after}"
    ]
    * (after != before),
    f"the view still has {after}",
)
