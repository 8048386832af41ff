"""`load` does not know loaded rows that come again without a column which has since been dropped.

Promise: a file is known by its rows, whatever its format or name.
Trigger: a load has filled a column. That is dropped, and a later export has half of those rows
without it, in another order.
Right: the second file is skipped or refused.
Control: the second file still has the field.

Known issue (Wrong answers): `load` [does not know a part of a loaded file] that comes again in
another order, and without a dropped column.
"""

from _load import CONTROL, bench, write

with bench("the rows are there once") as b:
    b.sql("CREATE TABLE reads (n int, volts int)")
    write("a.csv", "n,volts\n" + "".join(f"{n},230\n" for n in range(1000)))
    assert b.run("load", "reads", "a.csv") == 0
    b.sql("ALTER TABLE reads DROP volts")
    field = ', "volts": 230' if CONTROL else ""
    write("b.jsonl", "".join(f'{{"n": {n}{field}}}\n' for n in range(999, 499, -1)))
    b.run("load", "reads", "b.jsonl", "--skip-extra-columns")
    b.expect("rows", b.count("reads"), 1000)
