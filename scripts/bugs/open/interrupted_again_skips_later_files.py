"""Promise: an interrupted load is run again, and saves each row once. After a DELETE it needs `--again`.

Trigger: three files are loaded, their rows are deleted, and `load --again t a.csv b.csv c.csv` is
run. The node is killed while b.csv is being saved. `load` says "run it again, without --again, to go on".
Right: after doing as it says (with `--again`, if it no longer says so), every row is there once.
The control kills no node.
"""

import subprocess
import time

from _load import CONTROL, bench, write

FILES = {"a.csv": range(0, 1000), "b.csv": range(1000, 61_000), "c.csv": range(61_000, 62_000)}
with bench("every row is there once") as b:
    for name, rows in FILES.items():
        write(name, "n,note\n" + "".join(f"{n},{'x' * 1000}\n" for n in rows))
    b.sql("CREATE TABLE t (n int, note text)")
    assert b.run("load", "t", *FILES) == 0
    for start in range(0, 62_000, 10_000):
        b.sql(f"DELETE FROM t WHERE n BETWEEN {start} AND {start + 9999}")
    assert b.count("t") == 0

    load = subprocess.Popen(
        b.argv("load", "--again", "t", *FILES), stderr=subprocess.PIPE, text=True
    )
    if not CONTROL:
        while load.poll() is None and b.count("t") <= 1000:
            time.sleep(0.01)
        b.cluster.kill(1)
        b.cluster.start(1)
        b.cluster.wait_whole()
        b.db = b.cluster.connect()
    advice = load.communicate(timeout=120)[1]
    print(advice)
    assert CONTROL or load.returncode, "the kill came too late"
    if load.returncode:
        assert (
            b.run("load", *([] if "without --again" in advice else ["--again"]), "t", *FILES) == 0
        )
    b.expect(
        "rows, and distinct ones",
        b.rows("SELECT count(*), count(DISTINCT n) FROM t")[0],
        (62_000, 62_000),
    )
