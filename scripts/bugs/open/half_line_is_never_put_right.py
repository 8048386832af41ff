"""Promise: if a last line was half-written, the next load replaces that row.

Trigger: the table has a column with a default that the file leaves out, or a `json` column.
The file ends in `2,2`, which later becomes `2,231.5`, and gains a row. Nobody changes the table.
Right: the table has just the finished file's rows.
The control's tables have no default, and `jsonb` for `json`.
"""

from _load import CONTROL, bench, write

default = "" if CONTROL else "DEFAULT 'A'"
with bench("each half row was replaced") as b:

    def case(table, columns, half, rest, right):
        b.sql(f"CREATE TABLE {table} ({columns})")
        write(f"{table}.csv", half)
        b.run("load", table, f"{table}.csv")
        write(f"{table}.csv", rest, "a")
        b.run("load", table, f"{table}.csv")
        b.expect(table, b.rows(f"SELECT meter, volts FROM {table} ORDER BY 1"), right)

    right = [(1, 230.0), (2, 231.5), (3, 229.0)]
    case(
        "stream_with_default",
        f"meter int, volts float8, quality text {default}",
        "meter,volts\n1,230\n2,2",
        "31.5\n3,229\n",
        right,
    )
    case(
        "stream_with_json",
        f"meter int, tags {'jsonb' if CONTROL else 'json'}, volts float8",
        "meter,tags,volts\n1,{},230\n2,{},2",
        "31.5\n3,{},229\n",
        right,
    )
    case(
        "keyed_with_default",
        f"meter int PRIMARY KEY, volts float8, quality text {default}",
        "volts,meter\n230,101\n231.5,10",
        "2\n",
        [(101, 230.0), (102, 231.5)],
    )
