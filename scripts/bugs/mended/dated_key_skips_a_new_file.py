"""With `current_date` in the key, a new file that has an earlier one's rows is skipped.

Promise: a program that follows the manual of 0.3.0 keeps working.
Control: the default is a constant.
"""

import sys

from _change import CONTROL, load, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    day = "'2027-01-05'" if CONTROL else "current_date"
    db.execute(
        f"CREATE TABLE t (id int, day date DEFAULT {day}, state text, PRIMARY KEY (id, day))"
    )
    for hour, state in enumerate(["on", "off", "on"]):
        path = cluster.folder / f"{hour}.csv"
        path.write_text(f"id,state\n1,{state}\n")
        load(cluster, "t", path).check_returncode()
    db.execute("FLUSH")
    rows = db.execute("SELECT state FROM t").fetchall()
verdict([f"expected on, got {rows}"] * (rows != [("on",)]), "the last file counts")
