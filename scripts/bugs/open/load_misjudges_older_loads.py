"""`load` saves each row once, also across an upgrade.

Trigger: a load's record is cut down to what an earlier release kept. The control leaves it whole.
Then come its rows in another spelling, an excerpt under another name, or the compressed file, grown
and with other flags. Or, for release 0.1.0, the same file after its rows were truncated unrecorded.
Expected: each row once.
Comes: rows twice, or in the last case not at all.
"""

import gzip
import subprocess
import sys

from lab import Cluster

IS_CONTROL = "--control" in sys.argv
CUT = "UPDATE tidemark_loads SET sample = regexp_replace(sample, %s, '', 'g')"
FORMAT_1, FORMAT_2 = " [^0-9a-f][^ ]*", " [^0-9a-f=][^ ]*"


def load(cluster: Cluster, name: str, ids: range, kw: str = "5.00", flag: str = "--null=-") -> None:
    file = cluster.folder / f"{name}.csv.gz"
    file.write_bytes(gzip.compress(("id,kw\n" + "".join(f"{n},{kw}\n" for n in ids)).encode()))
    argv = [cluster.binary, "load", "r", str(file), flag, "--connect", cluster.url()]
    subprocess.run(argv, check=False)


CASES = {
    "spelling": lambda cluster: load(cluster, "b", range(5000), kw="5"),
    "excerpt": lambda cluster: load(cluster, "b", range(100, 150)),
    "flags": lambda cluster: load(cluster, "a", range(5010), flag="--null=5.00"),
    "truncated": lambda cluster: load(cluster, "a", range(5000)),
}
wrong = {}
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (id int, kw float8)")
    for case, again in CASES.items():
        db.execute("TRUNCATE r")
        load(cluster, "a", range(5000))
        if not IS_CONTROL:
            db.execute(CUT, [FORMAT_1 if case == "truncated" else FORMAT_2])
        if case == "truncated":
            db.execute("TRUNCATE r" if IS_CONTROL else "DELETE FROM r")
            db.execute("INSERT INTO r VALUES (NULL, 1); FLUSH")
        again(cluster)
        db.execute("FLUSH")
        if (rows := db.execute("SELECT count(id) FROM r").fetchall()) != [(5000,)]:
            wrong[case] = rows[0][0]

if wrong:
    print(f"BUG: expected 5000 rows, got {wrong}")
    sys.exit(1)
print("HOLDS: each row is there once")
