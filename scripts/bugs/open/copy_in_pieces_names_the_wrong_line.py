"""A COPY that breaks a CHECK names a sound line, if its rows get their defaults in pieces.

Trigger: an omitted column has a default of 100 characters. Line 25,000 breaks a CHECK.
Right: the error names that line.
Cause: `locate_refusal` in ingest/src/copy/mod.rs does not count the rows of earlier pieces.
Control: the default has one character.
"""

import sys

import psycopg
from _keep import CONTROL, verdict

import lab

said = ""
with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, note = cluster.connect(), "x" * (1 if CONTROL else 100)
    db.execute(f"CREATE TABLE t (n int CHECK (n <> 25000), note text DEFAULT '{note}')")
    try:
        with db.cursor().copy("COPY t (n) FROM STDIN") as copy:
            copy.write("".join(f"{line}\n" for line in range(1, 30001)))
    except psycopg.errors.CheckViolation as error:
        said = str(error)

verdict("line 25000:" not in said and f"line 25000 is bad, but it says: {said}", said)
