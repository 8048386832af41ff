"""Promise: a view is readable exactly while its owner may read its sources, also in open
transactions and at older epochs.

Trigger: two roles each have a plain view of hr.totals, named through search_path. One of them loses its
SELECT, and has an older table public.totals. Both are in REPEATABLE READ as hr.totals is replaced.
Right: the role without the right gets 42501, and the other gets its rows again.
Control: the views name hr.totals with its schema.
"""

import sys

from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    admin, bugs = cluster.connect(1), []
    users(admin, "ann", "bob")
    run(admin, "GRANT CREATE ON SCHEMA public TO ann, bob")
    ann, bob = login(cluster, "ann"), login(cluster, "bob")
    run(ann, "CREATE TABLE totals (unrelated text)")
    run(admin, "CREATE SCHEMA hr", "CREATE TABLE hr.pay (amount int)")
    run(
        admin,
        "CREATE MATERIALIZED VIEW hr.totals AS SELECT sum(amount) FROM hr.pay",
        "GRANT SELECT ON hr.totals TO ann, bob",
    )
    source = "hr.totals" if CONTROL else "totals"
    for db, view in ((ann, "anns"), (bob, "bobs")):
        run(
            db,
            "SET search_path = hr",
            f"CREATE VIEW public.{view} AS SELECT * FROM {source}",
            "RESET search_path",
        )
    run(admin, "REVOKE SELECT ON hr.totals FROM ann", "INSERT INTO hr.pay VALUES (900)", "FLUSH")
    run(ann, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM totals")
    run(bob, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM bobs")
    run(
        admin,
        "CREATE OR REPLACE MATERIALIZED VIEW hr.totals AS SELECT sum(amount) FROM hr.pay WHERE amount > 0",
    )
    if not code(got := attempt(ann, "SELECT * FROM anns")):
        bugs.append(f"expected 42501, but the revoked role read {got}")
    if (got := attempt(bob, "SELECT * FROM bobs")) != [(900,)]:
        bugs.append(f"expected [(900,)] for the entitled role, got {code(got)} {got}")
verdict(bugs, "each role got what its rights say")
