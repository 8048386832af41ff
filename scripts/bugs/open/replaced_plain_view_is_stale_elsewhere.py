"""After CREATE OR REPLACE VIEW has returned, other nodes still run the old view, and save its values.

Promise: no statement runs against a definition that was replaced before it began.
Trigger: a plain view that reads no table, such as a tariff or a list of VALUES, is replaced on one node.
A SELECT or an INSERT ... SELECT follows on another. There is no fault.
Right: they use the new definition.
Control: the view also reads a table of one row.
"""

import sys

from lab import Cluster

ROUNDS = 60
source = " FROM one" if "--control" in sys.argv else ""
with Cluster(sys.argv[1]) as cluster:
    dbs = [cluster.connect(n) for n in (1, 2, 3)]
    dbs[0].execute("CREATE TABLE one AS SELECT 1 AS x")
    dbs[0].execute("CREATE TABLE bills (expected int, rate int)")
    stale = 0
    for rate in range(2 * ROUNDS):
        writer, reader = dbs[rate % 3], dbs[(rate + 1) % 3]
        writer.execute(f"CREATE OR REPLACE VIEW tariff AS SELECT {rate} AS rate{source}")
        if rate < ROUNDS:
            stale += reader.execute("SELECT rate FROM tariff").fetchone()[0] != rate
        else:
            reader.execute(f"INSERT INTO bills SELECT {rate}, rate FROM tariff")
    dbs[0].execute("FLUSH")
    saved = dbs[0].execute("SELECT count(*) FROM bills WHERE rate <> expected").fetchone()[0]
if stale or saved:
    print(
        f"BUG: expected the new rate, but {stale} of {ROUNDS} reads gave an old one, and {saved} of {ROUNDS} inserts saved one"
    )
    sys.exit(1)
print("HOLDS: every statement used the new view")
