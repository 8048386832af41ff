"""Promise: search_path works as in PostgreSQL, and grants decide who reads a table's data.

Trigger: analysts may read whatever is created in public, by default privileges for that schema alone.
With search_path = hr, an administrator creates a source into hr.salaries, with rejects = 'bad_records'.
One record is bad.
Right: the rejects are hr.bad_records, which the analyst cannot read.
Control: rejects = 'hr.bad_records'.
"""

import sys

from _kafka import Kafka, caught_up
from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("pay")
    kafka.send("pay", [{"name": "chief", "amount": "900,000"}])
    admin = cluster.connect()
    users(admin, "analyst")
    run(admin, "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO analyst")
    run(
        admin,
        "CREATE SCHEMA hr",
        "SET search_path = hr",
        "CREATE TABLE salaries (name text, amount int)",
    )
    options = kafka.options("pay", rejects="hr.bad_records" if CONTROL else "bad_records")
    run(admin, f"CREATE SOURCE pay INTO salaries FROM {options}")
    assert caught_up(admin, "pay")
    [(schema,)] = attempt(
        admin, "SELECT table_schema FROM information_schema.tables WHERE table_name = 'bad_records'"
    )
    got = attempt(login(cluster, "analyst"), f"SELECT value FROM {schema}.bad_records")
verdict(
    []
    if code(got)
    else [f"expected the rejects in hr, but they are in {schema}, where the analyst read {got}"],
    f"the rejects are in {schema}, and the analyst got {code(got)}",
)
