"""Promise: a file is known by its rows, whatever its format or name, and is not doubled.

Trigger: 1,000 rows are loaded from CSV. The same rows come again as Parquet, here written by
`export`. One column is of a new type, and the CSV spells it otherwise than the server does: compact
JSON, an array of floats with `.0`, an upper-case uuid, or milliseconds for a `timestamptz(0)`.
Right: 1,000 rows. The control has the same liberties in older types.
"""

import csv
import uuid

from _load import CONTROL, bench

CASES = {
    "jsonb": lambda n: f'{{"v":{n}}}',
    "float8[]": lambda n: f"{{{n}.0,229.5}}",
    "uuid": lambda n: str(uuid.UUID(int=(0xABC << 116) + n)).upper(),
    "timestamptz(0)": lambda n: "2027-01-05T12:00:00.250Z",
}
if CONTROL:
    CASES = {
        "float8": lambda n: f"{n}.0",
        "boolean": lambda n: "TRUE",
        "numeric(8,0)": lambda n: f"{n}.25",
        "timestamptz": lambda n: "2027-01-05T12:00:00.250Z",
    }

with bench("no file was doubled") as b:
    for number, (kind, value) in enumerate(CASES.items()):
        table = f"t{number}"
        b.sql(f"CREATE TABLE {table} (n int, v {kind})")
        with open(f"{table}.csv", "w", newline="") as file:
            csv.writer(file).writerows([("n", "v"), *((n, value(n)) for n in range(1000))])
        assert b.run("load", table, f"{table}.csv") == 0 and b.count(table) == 1000
        assert b.run("export", table, f"{table}.parquet") == 0
        b.run("load", table, f"{table}.parquet")
        b.expect(f"rows with {kind}", b.count(table), 1000)
