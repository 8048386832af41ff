"""After RENAME COLUMN and TRUNCATE, `load --skip-extra-columns` leaves that column NULL.

Promise: a job that reloads its files goes on after `ALTER TABLE`.
Trigger: a column is renamed, and the stream is truncated and loaded again with the old header.
Cause: former names are known only from the records of loads, which `TRUNCATE` removes.
Right: the column is filled, or the file is refused.
Control: the rows are deleted, and loaded with `--again`.
"""

from _load import CONTROL, bench, write

with bench("no value is left out") as b:
    b.sql("CREATE TABLE t (meter int, kwh int)")
    write("a.csv", "meter,kwh,remark\n1,5,\n2,7,\n")
    assert b.run("load", "t", "a.csv", "--skip-extra-columns") == 0
    b.sql("ALTER TABLE t RENAME kwh TO import_kwh")
    b.sql("FLUSH")
    b.sql("DELETE FROM t" if CONTROL else "TRUNCATE t")
    b.run("load", "t", "a.csv", "--skip-extra-columns", *["--again"] * CONTROL)
    b.expect("rows without their value", b.count("t WHERE import_kwh IS NULL"), 0)
