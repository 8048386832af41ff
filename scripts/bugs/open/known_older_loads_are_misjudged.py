"""Promise: after an upgrade from 0.1.0 (BINARY_0_1). See, in journal/bugs/,
load_doubles_skipped_file_read_otherwise.md and load_doubles_file_saved_and_read_otherwise.md.

Triggers, after loads by 0.1.0:
1. A file that was skipped as a copy comes again after ADD COLUMN.
2. A file that was loaded with `--null` comes with semicolons, and without the flag.
Right: 100 rows in each table. In the control this release makes the first loads too.
"""

import os
import signal
import sys
from pathlib import Path

from _load import CONTROL, bench, write

new = str(Path(sys.argv[1]).resolve())
sys.argv[1] = new if CONTROL else os.environ["BINARY_0_1"]
with bench("the older loads are known") as b:
    text = "n,wh,v\n" + "".join(f"{n},{n % 7},-999\n" for n in range(100))
    write("a.csv", text)
    write("b.csv", text.replace(",", ";"))
    for table in "copied (n int, wh int)", "nulled (n int, wh int, v int)":
        b.sql(f"CREATE TABLE {table}")
    assert b.run("load", "copied", "a.csv", "b.csv", "--skip-extra-columns") == 0
    assert b.run("load", "nulled", "a.csv", "--null=-999") == 0
    assert b.count("copied") == b.count("nulled") == 100

    b.cluster.kill(1, how=signal.SIGTERM)
    b.cluster.binary = new
    b.cluster.start(1)
    b.cluster.wait_whole()
    b.db = b.cluster.connect()

    b.sql("ALTER TABLE copied ADD COLUMN v int")
    b.run("load", "copied", "b.csv", "--skip-extra-columns")
    b.expect("rows of the skipped copy", b.count("copied"), 100)
    b.run("load", "nulled", "b.csv")
    b.expect("rows without --null", b.count("nulled"), 100)
