"""Promise: a file that overlaps an earlier load by 32 rows at an end, or a fifth, is refused,
and a loaded one is skipped.

Trigger: a file is loaded. Then a column is widened (`date` to `timestamp`, `real` to double, a larger
scale), or one that had been left out is added. The next file begins with the first one's last 100 lines,
or 80% of them for the added column.
Right: no row is there twice. After a widening the first file is still skipped, so `load t *.csv` goes on.
The control alters nothing.
"""

from _load import CONTROL, bench, write

CASES = {
    "day_to_time": (", v date", "ALTER v TYPE timestamp", "2027-01-05"),
    "real_to_double": (", v real", "ALTER v TYPE double precision", "229.123456789"),
    "larger_scale": (", v numeric(8,2)", "ALTER v TYPE numeric(10,4)", "229.1234"),
    "added_column": ("", "ADD COLUMN v int", "7"),
}
with bench("no row is there twice") as b:
    for table, (column, change, value) in CASES.items():
        start = 4900 if column else 1000
        for name, rows in ("old.csv", range(5000)), ("new.csv", range(start, start + 5000)):
            write(name, "n,wh,v\n" + "".join(f"{n},{n % 97},{value}\n" for n in rows))
        b.sql(f"CREATE TABLE {table} (n int, wh int{column})")
        assert b.run("load", table, "old.csv", "--skip-extra-columns") == 0
        if not CONTROL:
            b.sql(f"ALTER TABLE {table} {change}")
        if column:
            b.expect(f"{table}: exit code for the old file", b.run("load", table, "old.csv"), 0)
        b.run("load", table, "new.csv", "--skip-extra-columns")
        b.expect(
            f"{table}: doubled rows",
            b.rows(f"SELECT count(*) - count(DISTINCT n) FROM {table}")[0][0],
            0,
        )
