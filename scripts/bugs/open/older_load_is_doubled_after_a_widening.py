"""A load by 0.3.0 (BINARY_0_3) is not known in another spelling once its column is wider.

Promise: a file is known by its rows, whatever its format or name, also after `ALTER TABLE`.
Trigger: four columns are widened before the load. A `real` rounds its numbers, and then becomes
`float8`. They come again with a zero more.
Right: the second file is refused or skipped.
Control: this release makes the first load too.

Known issue (Wrong answers): `load` saves another spelling of a file again if a column that rounded
an earlier release's load [has been widened], and that load came after four other widenings or
between two drops.
"""

import os
import sys
from pathlib import Path

from _load import CONTROL, bench, write
from _upgrade import finish_upgrade

new = str(Path(sys.argv[1]).resolve())
sys.argv[1] = new if CONTROL else os.environ["BINARY_0_3"]
with bench("the older load is known") as b:
    text = "n,d,kw\n" + "".join(f"{n},0.123456789,{n}.123456789\n" for n in range(100))
    write("a.csv", text)
    write("b.csv", text.replace("789\n", "7890\n"))
    b.sql("CREATE TABLE t (n int, kw real, a real, b real, c real, d real)")
    for column in "abcd":
        b.sql(f"ALTER TABLE t ALTER {column} TYPE float8")
    assert b.run("load", "t", "a.csv") == 0

    sys.argv[1] = new
    finish_upgrade(b.cluster)
    b.db = b.cluster.connect()
    b.sql("ALTER TABLE t ALTER kw TYPE float8")
    b.run("load", "t", "b.csv")
    b.expect("rows", b.count("t"), 100)
