"""`load` refuses a new, finished file whose last line has no end, and ends in a key that the table has.

Promise: a file as people really save it gives the same result as a clean one.
Trigger: the last line corrects meter 10. It could also be the first half of a line for meter 102.
Right: both rows are saved.
Control: the line has an end.

Known issue (Files, backups and the cold tier): `load` [refuses a new file for ten minutes] if its
last line has no end, and has expired or ends in a key that the table has. End the line, or pipe the
file in.
"""

from _load import CONTROL, bench, write

with bench("the file is loaded") as b:
    b.sql("CREATE TABLE meters (owner text, meter int PRIMARY KEY)")
    b.sql("INSERT INTO meters VALUES ('Ada', 10)")
    write("meters.csv", "owner,meter\nBo,101\nCy,10" + "\n" * CONTROL)
    b.expect("the exit code", b.run("load", "meters", "meters.csv"), 0)
    b.expect("the rows", b.rows("TABLE meters ORDER BY 1"), [("Bo", 101), ("Cy", 10)])
