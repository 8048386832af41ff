"""Promise: a file that overlaps a load by 32 rows at an end, or by a fifth, is refused.

Triggers, each under a new name (journal/known-files.md):
1. The next export begins with the last 200 rows of a load of a million.
2. A file is half of a load whose rows often repeat.
3. A file comes again as JSON Lines with a `T` in its times, and with `--time-zone`.
Right: the second file is refused or skipped. In the control the first load has 20,000 rows,
the rows do not repeat, and no zone is given.
"""

import json
import random

from _load import CONTROL, bench, write

with bench("no row is there twice") as b:
    size = 20_000 if CONTROL else 1_000_000
    b.sql("CREATE TABLE ends (n int, wh int)")
    for name, rows in ("a.csv", range(size)), ("b.csv", range(size - 200, size + 20_000)):
        write(name, "n,wh\n" + "".join(f"{n},{n % 977}\n" for n in rows))
        b.run("load", "ends", name)
    b.expect(
        "doubled rows where two exports meet",
        b.rows("SELECT count(*) - count(DISTINCT n) FROM ends")[0][0],
        0,
    )

    b.sql("CREATE TABLE sales (shop int, price int)")
    pick = random.Random(1).randrange
    lines = [f"{n if CONTROL else pick(20)},{pick(50)}\n" for n in range(10_000)]
    for name, rows in ("all.csv", lines), ("half.csv", lines[5000:]):
        write(name, "shop,price\n" + "".join(rows))
        b.run("load", "sales", name)
    b.expect("rows after half of a file that repeats", b.count("sales"), 10_000)

    b.sql("CREATE TABLE zoned (ts timestamptz, n int)")
    write("z.csv", "ts,n\n" + "".join(f"2027-01-05 12:00:00,{n}\n" for n in range(1000)))
    write(
        "z.jsonl",
        "".join(json.dumps({"ts": "2027-01-05T12:00:00", "n": n}) + "\n" for n in range(1000)),
    )
    b.run("load", "zoned", "z.csv")
    b.run("load", "zoned", "z.jsonl", *([] if CONTROL else ["--time-zone", "Europe/Oslo"]))
    b.expect("rows after another zone", b.count("zoned"), 1000)
