"""A named transaction that has only definitions succeeds twice, and takes effect twice.

Promise: `SET LOCAL write_id` names its whole transaction, and a repeat changes nothing.
The manual adds that a named transaction cannot drop what it has not created.
Trigger: a block sets a name and swaps a freshly loaded table into place by renames, or drops and creates a
table. Its client has had no answer, and sends it again as the manual says.
Right: the second changes nothing. Refusing the name, as for the TRUNCATE of a stream, would do too.
Control: each block also inserts a row into another table.
"""

import sys

import psycopg

from lab import Cluster

SWAP = "ALTER TABLE prices RENAME TO t; ALTER TABLE staged RENAME TO prices; ALTER TABLE t RENAME TO staged"
RESET = "DROP TABLE readings; CREATE TABLE readings (kwh int)"


def named(db, name, text):
    more = "INSERT INTO log VALUES (1);" if "--control" in sys.argv else ""
    try:
        db.execute(f"BEGIN; SET LOCAL write_id = '{name}'; {more} {text}; COMMIT")
    except psycopg.Error as error:
        print(f"{name} is refused: {error}")
        db.execute("ROLLBACK")
        return False
    return True


with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as first, cluster.connect(2) as second:
    first.execute(
        "CREATE TABLE prices AS SELECT 'old' AS age; CREATE TABLE staged AS SELECT 'new' AS age"
    )
    first.execute("CREATE TABLE readings (kwh int); CREATE TABLE log (x int)")
    wrong = []
    expected = "new" if named(first, "deploy:1", SWAP) else "old"
    named(second, "deploy:1", SWAP)
    if (found := second.execute("SELECT age FROM prices").fetchone()[0]) != expected:
        wrong.append(f"expected the {expected} prices, and found the {found}")
    named(first, "deploy:2", RESET)
    first.execute("INSERT INTO readings VALUES (5)")
    named(second, "deploy:2", RESET)
    second.execute("FLUSH")
    if (found := second.execute("SELECT count(*) FROM readings").fetchone()[0]) != 1:
        wrong.append(
            f"expected the 1 row that was confirmed between the two tries, and found {found}"
        )
if wrong:
    print(f"BUG: {'; '.join(wrong)}")
    sys.exit(1)
print("HOLDS: no repeat has changed anything")
