"""Promise: each row of a file is saved, or a wrong line fails it whole.

Trigger: a logger's file has a title, a header and ten rows. The logger then restarts with a further
channel, and appends a new header.
Right: eleven rows, or a refusal that saves nothing. The control has no title, and is refused.
"""

from _load import CONTROL, bench, write

with bench("no row was left out") as b:
    b.sql("CREATE TABLE reads (day date, kwh float8, volts float8)")
    rows = "".join(f"2027-01-{day:02},{day}\n" for day in range(1, 11))
    write(
        "log.csv",
        ("" if CONTROL else "Logger 7\n") + f"day,kwh\n{rows}day,kwh,volts\n2027-01-11,11,230\n",
    )
    failed = b.run("load", "reads", "log.csv")
    b.expect("rows", b.count("reads"), 0 if failed else 11)
