"""Small cases of "values are read as by COPY" (docs/files.md).

1. `--null NA` makes NULL of a quoted "NA" in a text column. COPY keeps it, and R writes Namibia so.
2. In JSON Lines, the strings "123" and "" become the number 123 and NULL in a `jsonb` column,
   beside a nested value that is taken as JSON. Right: strings, or a refusal.
3. A time of the repeated hour is not refused inside a `timestamptz[]`.
4. A row that breaks a CHECK is not named by its line, by `load` or by COPY.
The control has "NO", a `text` column, a plain `timestamptz`, and NOT NULL.
"""

import psycopg
from _load import CONTROL, bench, write

with bench("all the values are right") as b:
    code = "NO" if CONTROL else "NA"
    b.sql("CREATE TABLE sites (country text, kw float8)")
    write("a.csv", f'"country","kw"\n"{code}",NA\n')
    b.run("load", "sites", "a.csv", "--null", "NA")
    b.expect("a quoted NA", b.rows("SELECT * FROM sites"), [(code, None)], [])

    b.sql(f"CREATE TABLE states (n int, v {'text' if CONTROL else 'jsonb'})")
    write("b.jsonl", '{"n":1,"v":{"a":1}}\n{"n":2,"v":"123"}\n{"n":3,"v":""}\n')
    b.run("load", "states", "b.jsonl")
    b.expect(
        "JSON's strings",
        b.rows("SELECT v FROM states WHERE n > 1 ORDER BY n"),
        [("123",), ("",)],
        [],
    )

    b.sql(f"CREATE TABLE outages (at timestamptz{'' if CONTROL else '[]'})")
    write("c.csv", "at\n" + ("2026-10-25 02:30\n" if CONTROL else "{2026-10-25 02:30}\n"))
    b.expect(
        "exit code for a repeated time",
        b.run("load", "outages", "c.csv", "--time-zone", "Europe/Oslo"),
        1,
    )

    b.sql(f"CREATE TABLE reads (n int, kw int {'NOT NULL' if CONTROL else 'CHECK (kw >= 0)'})")
    text = f"n,kw\n1,5\n2,{'' if CONTROL else -5}\n"
    write("d.csv", text)
    b.run("load", "reads", "d.csv")
    b.expect("load names the bad line", "line 3" in b.said, True)
    try:
        with b.db.cursor().copy("COPY reads FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(text)
    except psycopg.Error as error:
        print(error)
        b.expect("COPY names the bad line", "line 3" in str(error), True)
