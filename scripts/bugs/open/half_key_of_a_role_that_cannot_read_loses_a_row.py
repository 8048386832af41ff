"""Half a key replaces a row for good, if the role that loads it may not read the table.

Promise: `load` saves no line that may still be growing.
Trigger: the file ends in `10` of the key `102`, and its writer pauses for ten minutes. The table has
the key 10. The role may insert and update, so `load` cannot keep the row that it replaces.
Right: once the whole file is loaded, both rows are there.
Control: the role has `SELECT` too.

Known issue (Lost data): Half a key at a file's end [can replace a row for good], if `load` gets it
through a pipe or after its writer has paused for ten minutes, and its role lacks `SELECT`. Half a
row that has expired then stays in views, whatever the role.
"""

import os

from _load import CONTROL, bench, write

with bench("no row is lost") as b:
    b.sql("CREATE TABLE t (kw int, id int PRIMARY KEY)")
    write("first.csv", "kw,id\n1,10\n")
    assert b.run("load", "t", "first.csv") == 0
    b.sql(f"CREATE USER ann PASSWORD '{b.cluster.password}'")
    b.sql(f"GRANT INSERT, UPDATE{', SELECT' * CONTROL} ON t TO ann")
    b.sql("GRANT ALL ON tidemark_loads TO ann")
    write("a.csv", "kw,id\n5,7\n6,10")
    os.utime("a.csv", (0, 0))
    b.run("load", "t", "a.csv", user="ann")
    write("a.csv", "2\n", "a")
    b.run("load", "t", "a.csv")
    b.expect("rows", b.rows("SELECT id, kw FROM t ORDER BY 1"), [(7, 5), (10, 1), (102, 6)])
