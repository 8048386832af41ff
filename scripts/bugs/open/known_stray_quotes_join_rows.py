"""Promise: `load` saves each row once. See journal/bugs/load_joins_rows_between_quotes.md.

Trigger: in a table of texts, one value begins with a quote and a later row's ends with one.
Right: four rows, or a refusal. The control has no quotes.
"""

from _load import CONTROL, bench, write

with bench("no rows were joined") as b:
    b.sql("CREATE TABLE parts (code text, name text)")
    text = 'code,name\nA1,"Smart meter\nA2,Fuse\nA3,Pipe 12"\nA4,Seal\n'
    write("parts.csv", text.replace('"', "") if CONTROL else text)
    failed = b.run("load", "parts", "parts.csv")
    b.expect("rows", b.count("parts"), 0 if failed else 4)
