"""Promise: `load` gives back exactly the rows of an export, with no flags.

Trigger: a text of 6 MB with many lines, or a `jsonb` of 7 MB. Both are under the 8 MiB of a COPY row
until they are escaped, and a `jsonb` may have 64 MiB.
Right: the row comes back, or `export` fails. The control's values are a tenth as long.
"""

from _load import CONTROL, bench

share = 10 if CONTROL else 1
VALUES = {
    "text": f"repeat(E'a\\n', {3_000_000 // share})",
    "jsonb": "(SELECT jsonb_agg(jsonb_build_object('t', g::text, 'q', 'A')) "
    f"FROM generate_series(1, {260_000 // share}) g)",
}
with bench("every export was loaded back") as b:
    for kind, value in VALUES.items():
        b.sql(f"CREATE TABLE of_{kind} (v {kind})")
        b.sql(f"INSERT INTO of_{kind} SELECT {value}")
        assert b.count(f"of_{kind}") == 1
        for form in "csv", "jsonl", "parquet":
            b.sql(f"CREATE TABLE {kind}_{form} (v {kind})")
            if b.run("export", f"of_{kind}", f"{kind}.{form}") == 0:
                b.run("load", f"{kind}_{form}", f"{kind}.{form}")
                b.expect(f"rows of {kind} from {form}", b.count(f"{kind}_{form}"), 1)
