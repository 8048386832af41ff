"""Promise: a file is known by its rows, whatever its format or name.

Trigger: a CSV leaves out a column that has a constant default. The very rows that it gave come again
as Parquet, here from `export`, where that column is filled in.
Right: 1,000 rows. The control's column has no default.
"""

from _load import CONTROL, bench, write

with bench("the rows are there once") as b:
    b.sql("CREATE TABLE reads (n int, wh int, quality text" + (")" if CONTROL else " DEFAULT 'A')"))
    write("reads.csv", "n,wh\n" + "".join(f"{n},{n % 97}\n" for n in range(1000)))
    assert b.run("load", "reads", "reads.csv") == 0 and b.count("reads") == 1000
    assert b.run("export", "reads", "reads.parquet") == 0
    b.run("load", "reads", "reads.parquet")
    b.expect("rows", b.count("reads"), 1000)
