"""Promise: a line of empty fields is refused until `--empty-rows` settles it, and `load` gives back an export's rows.

Trigger: the table has a further column `loaded_at timestamptz NOT NULL DEFAULT now()`, which the
file leaves out. Of three rows one has only NULLs.
Right: three rows, with `--empty-rows keep` and from an export. The control has no `NOT NULL`.
"""

from _load import CONTROL, bench, write

with bench("the rows of NULLs are kept") as b:
    for table in "flagged", "exported":
        b.sql(
            f"CREATE TABLE {table} (kw float8, volts float8, "
            f"loaded_at timestamptz {'' if CONTROL else 'NOT NULL'} DEFAULT now())"
        )
    write("a.csv", "kw,volts\n1,230\n,\n3,231\n")
    b.run("load", "flagged", "a.csv", "--empty-rows", "keep")
    b.expect("rows with --empty-rows keep", b.count("flagged"), 3)
    b.run("export", "SELECT * FROM (VALUES (1, 230), (NULL, NULL), (3, 231)) v(kw, volts)", "b.csv")
    b.run("load", "exported", "b.csv")
    b.expect("rows of an export", b.count("exported"), 3)
