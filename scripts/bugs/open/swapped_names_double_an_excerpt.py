"""After two columns swap their names, an excerpt of a loaded file is saved again.

Promise: docs/files.md, "A file is known by its rows ... also after ALTER TABLE".
Trigger: three renames, and then half of the loaded file, byte for byte, under a new name.
Control: no renames.

Known issue (Wrong answers): After two columns have swapped names, `load` [saves an excerpt of a
loaded file again].
"""

from _load import CONTROL, bench, write

with bench("an excerpt is refused") as own:
    own.sql("CREATE TABLE t (id int, import int, export int)")
    for name, ids in (("all.csv", range(400)), ("part.csv", range(100, 300))):
        write(name, "id,import,export\n" + "".join(f"{n},{n + 7},{n * 3}\n" for n in ids))
    own.run("load", "t", "all.csv")
    for old, new in () if CONTROL else (("import", "z"), ("export", "import"), ("z", "export")):
        own.sql(f"ALTER TABLE t RENAME COLUMN {old} TO {new}")
    own.run("load", "t", "part.csv")
    own.expect("rows", own.count("t"), 400)
