"""`--null NULL` stores the text NULL from a file that quotes all its fields but has no number.

Promise: a program that follows the manual of 0.3.0 keeps working.
Control: the second column is an integer.
"""

import sys

from _change import CONTROL, load, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    kind, value = ("int", "1") if CONTROL else ("date", "2027-01-05")
    db.execute(f"CREATE TABLE t (meter text, day {kind}, note text)")
    path = cluster.folder / "a.csv"
    path.write_text(f'"meter","day","note"\n"a","{value}","NULL"\n"b","NULL","NULL"\n')
    load(cluster, "t", path, "--null", "NULL").check_returncode()
    db.execute("FLUSH")
    notes = db.execute("SELECT note FROM t").fetchall()
verdict([f"expected two NULLs, got {notes}"] * (notes != [(None,)] * 2), "both are NULL")
