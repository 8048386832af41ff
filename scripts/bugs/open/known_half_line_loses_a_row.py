"""Promise: `load` saves each row of a file once, and nothing else. Both cases are admitted in docs/files.md.

Trigger: a file is loaded while it ends in half a line, and its writer is not seen. Later it is
finished, and loaded again.
1. Half a key, `10` of `102`, replaces a confirmed row, which the second load then deletes.
2. The half row is older than the retention, so it stays in the view, and the rest is refused.
Right: meter 10 keeps its row, and the view has the finished file's sum. The control's lines are whole.
"""

from _load import CONTROL, bench, write

with bench("no row is lost, and the view is right") as b:

    def grow(table, half, rest):
        write(f"{table}.csv", half + rest if CONTROL else half)
        b.run("load", table, f"{table}.csv")
        write(f"{table}.csv", half + rest)
        b.run("load", table, f"{table}.csv")

    b.sql("CREATE TABLE meters (owner text, meter int PRIMARY KEY)")
    b.sql("INSERT INTO meters VALUES ('Ada', 10)")
    grow("meters", "owner,meter\nBo,101\nCy,10", "2\n")
    b.expect("meters", b.rows("SELECT meter FROM meters ORDER BY 1"), [(10,), (101,), (102,)])

    b.sql("CREATE TABLE reads (day date, wh int) WITH (time_column = 'day', retention = '90 days')")
    b.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(wh) FROM reads")
    grow("reads", "day,wh\n2020-01-01,230\n2020-01-02,2", "31\n")
    b.expect("the view's sum", b.rows("SELECT * FROM total")[0][0], 461)
