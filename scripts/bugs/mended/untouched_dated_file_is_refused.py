"""`load t *.csv` fails on later days at a file that has not changed since it was loaded.

Promise: docs/files.md: run it as often as you like; once `current_date` has moved, an untouched
file is skipped. The refusal keeps out all later files, and its `--again` doubles rows.
- twins: two files have the same rows, and are loaded on one day.
- next_day: the second day's file equals the first's, and is loaded with `--again` as it is told to.
- fetched: a file is fetched anew and loaded again within its day, and is then left alone.
- bucket: the file is an object, whose time is that of its temporary copy.
Cause: `is_saved` in crates/files/src/dated.rs wants the path and time of the one record
that all files with those rows share, and `of_keyed` in history.rs does not renew that.
Control: one local file.
"""

import os

from _load import CONTROL, bench, write
from _s3 import store

# These never have the same date.
ONE, OTHER = "--time-zone=-12:00", "--time-zone=+12:00"
ROWS = "id\n1\n2\n"

with store() as server, bench("untouched files are skipped") as b:
    with server.files.open_output_stream("lab/a.csv") as file:
        file.write(ROWS.encode())
    for name, text in {"a.csv": ROWS, "b.csv": ROWS, "new.csv": "id\n3\n"}.items():
        write(name, text)
    for case in ["plain"] if CONTROL else ["twins", "next_day", "fetched", "bucket"]:
        b.sql(f"CREATE TABLE {case} (id int, day date DEFAULT current_date, PRIMARY KEY (id, day))")
        files = {"twins": ["a.csv", "b.csv"], "bucket": ["s3://lab/a.csv"]}.get(case, ["a.csv"])
        b.run("load", case, *files, ONE)
        later = OTHER
        if case == "next_day":
            b.run("load", case, "b.csv", "--again", OTHER)
            files, later = ["a.csv", "b.csv"], ONE
        if case == "fetched":
            os.utime("a.csv")
            b.run("load", case, "a.csv", ONE)
        before = b.count(case)
        code = b.run("load", case, *files, "new.csv", later)
        b.expect(f"{case}: exit code and new rows", (code, b.count(case) - before), (0, 1))
