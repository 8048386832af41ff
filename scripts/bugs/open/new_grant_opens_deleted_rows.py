"""A new grant lets a role read rows and columns that were removed before it.

Promise: a role reads only what it has been granted.
Trigger: an owner deletes a row and drops a column, and only then grants SELECT. The role reads an
earlier epoch.
Right: it gets 42501, or sees neither.
Control: there is no grant.
"""

import sys

from _roles import CONTROL, attempt, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    users(db, "ann")
    ann = login(cluster, "ann")
    run(db, "CREATE TABLE staff (name text, note text)")
    run(db, "INSERT INTO staff VALUES ('secret row', ''), ('other', 'secret column')")
    epoch = db.execute("SELECT current_epoch()").fetchone()[0]
    run(db, "DELETE FROM staff WHERE name = 'secret row'", "ALTER TABLE staff DROP COLUMN note")
    if not CONTROL:
        run(db, "GRANT SELECT ON staff TO ann")
    run(ann, f"SET read_epoch = {epoch}")
    found = attempt(ann, "TABLE staff")
verdict([f"the role reads {found}"] * ("secret" in str(found)), f"the role gets {found}")
