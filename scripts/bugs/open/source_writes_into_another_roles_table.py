"""Promise: a role reads no data without a right to it, and only administrators drop sources.

Trigger: a role whose only right is CREATE in public has made a table pay_rejects. An administrator
then creates the source pay into hr.salaries, and names no rejects table.
Right: CREATE SOURCE is refused, or the role gets no record and cannot end the source.
Control: the role's table has another name.
"""

import sys

from _kafka import Kafka, caught_up
from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

COLUMNS = "source text, kafka_partition int, kafka_offset bigint, rejected_at timestamptz, code text, error text, key text, value text"
OWN, bugs = "other_rejects" if CONTROL else "pay_rejects", []
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("pay")
    kafka.send("pay", [{"name": "chief", "amount": "900,000"}])
    admin = cluster.connect()
    users(admin, "ann")
    run(
        admin,
        "GRANT CREATE ON SCHEMA public TO ann",
        "CREATE SCHEMA hr",
        "CREATE TABLE hr.salaries (name text, amount int)",
    )
    ann = login(cluster, "ann")
    run(ann, f"CREATE TABLE {OWN} ({COLUMNS})")
    if not code(attempt(admin, f"CREATE SOURCE pay INTO hr.salaries FROM {kafka.options('pay')}")):
        assert caught_up(admin, "pay")
        if (got := attempt(ann, "SELECT value FROM pay_rejects")) and not code(got):
            bugs.append(f"expected no record, but a role with no right on hr.salaries read {got}")
        attempt(ann, f"DROP TABLE {OWN} CASCADE")
        if not attempt(admin, "SELECT name FROM system.sources"):
            bugs.append("dropping its own table dropped the source")
verdict(bugs, "the role got no record, and ended no source")
