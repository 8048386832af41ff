"""A view's author is refused it in spite of a grant, if it may no longer read the view's table.

Promise: a grant on a view suffices, if its owner may read its sources.
Trigger: an administrator gives a view to an ordinary role, grants it to its author, and revokes the
author's right to the table.
Right: the author reads the view, as in PostgreSQL.
Control: another role with the same grant reads it.
"""

import sys

from _roles import CONTROL, attempt, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    users(db, "author", "heir", "other")
    run(db, "CREATE TABLE pay (amount int)", "INSERT INTO pay VALUES (1)")
    run(db, "GRANT SELECT ON pay TO author, heir", "GRANT CREATE ON SCHEMA public TO author, heir")
    run(login(cluster, "author"), "CREATE VIEW total AS SELECT sum(amount) FROM pay")
    run(db, "ALTER VIEW total OWNER TO heir", "GRANT SELECT ON total TO author, other")
    run(db, "REVOKE SELECT ON pay FROM author", "FLUSH")
    found = attempt(login(cluster, "other" if CONTROL else "author"), "TABLE total")
verdict([f"expected a sum of 1, got {found}"] * (found != [(1,)]), "the grant suffices")
