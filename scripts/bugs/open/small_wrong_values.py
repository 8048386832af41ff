"""`--null NA` makes NULL of a quoted "NA" in a text column. COPY keeps it, and R writes Namibia so.

Promise: docs/files.md: values are read as by COPY.
Control: the text is "NO".
"""

from _load import CONTROL, bench, write

with bench("all the values are right") as b:
    code = "NO" if CONTROL else "NA"
    b.sql("CREATE TABLE sites (country text, kw float8)")
    write("a.csv", f'"country","kw"\n"{code}",NA\n')
    b.run("load", "sites", "a.csv", "--null", "NA")
    b.expect("a quoted NA", b.rows("SELECT * FROM sites"), [(code, None)], [])
