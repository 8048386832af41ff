"""`load` saves the rows of a file that is growing, and no others.

Trigger: the writer has paused within a line, and cannot be seen to have the file open, as when it
is on another machine. In the control it has paused at the line's end.
Expected: the value 231.5, or a refusal that saves no other.
Comes: 2, and the finished file is then refused as edited.
"""

import subprocess
import sys

from lab import Cluster

WHOLE = "n,kw\n1,7\n2,231.5\n"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (n int, kw float8)")
    file = cluster.folder / "r.csv"
    for text in (WHOLE[: 9 if "--control" in sys.argv else 12], WHOLE):
        file.write_text(text)
        subprocess.run([cluster.binary, "load", "r", file, "--connect", cluster.url()], check=False)
    db.execute("FLUSH")
    saved = db.execute("SELECT kw FROM r WHERE n = 2").fetchall()

if saved != [(231.5,)]:
    print(f"BUG: expected 231.5, got {saved}")
    sys.exit(1)
print("HOLDS: the whole value is saved")
