"""A load by 0.1.0 (BINARY_0_1) is not known in another spelling and another reading.

Promise: a file is known by its rows. See journal/bugs/known_older_loads_are_misjudged.md.
Trigger: a file that was loaded with `--null` comes with semicolons, and without the flag.
Right: 100 rows. In the control this release makes the first load too.

Known issue (Wrong answers): `load` saves another spelling of a file again if [0.1.0 loaded it with
`--null`] and that flag is left out. So it does an excerpt of a load by 0.1.0 that fills a later
column.
"""

import os
import signal
import sys
from pathlib import Path

from _load import CONTROL, bench, write

new = str(Path(sys.argv[1]).resolve())
sys.argv[1] = new if CONTROL else os.environ["BINARY_0_1"]
with bench("the older loads are known") as b:
    text = "n,v,wh\n" + "".join(f"{n},-999,{n % 7}\n" for n in range(100))
    write("a.csv", text)
    write("b.csv", text.replace(",", ";"))
    b.sql("CREATE TABLE nulled (n int, v int, wh int)")
    assert b.run("load", "nulled", "a.csv", "--null=-999") == 0
    assert b.count("nulled") == 100

    b.cluster.kill(1, how=signal.SIGTERM)
    b.cluster.binary = new
    b.cluster.start(1)
    b.cluster.wait_whole()
    b.db = b.cluster.connect()

    b.run("load", "nulled", "b.csv")
    b.expect("rows without --null", b.count("nulled"), 100)
