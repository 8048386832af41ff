"""After `DROP COLUMN`, `load` no longer knows the rows that it has loaded, and saves them twice.

Promise: A file is known by its rows, whatever its format or name. A grown one adds only
its new rows, and one that overlaps an earlier load by a fifth is refused.
Trigger: a file is loaded, and a column that the file never had is dropped. Then comes a grown
Parquet file, the same rows in another format, or a later export that shares 80% of its rows.
Right: no row is in its table twice. The file is skipped, continued or refused.
Control: the column is not dropped.
"""

import sys

import pyarrow
import pyarrow.parquet
from _change import CONTROL, count, load, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:

    def file(name: str, numbers: range):
        rows = [{"n": n, "kw": n * 7 % 1000 / 10, "meter": f"m{n}"} for n in numbers]
        path = cluster.folder / name
        if name.endswith(".parquet"):
            pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path)
        else:
            path.write_text(
                "n,kw,meter\n" + "".join("{n},{kw},{meter}\n".format(**r) for r in rows)
            )
        return path

    cases = {
        "grown": (file("a1.parquet", range(5000)), file("a2.parquet", range(6000))),
        "other_format": (file("b.csv", range(5000)), file("b.parquet", range(5000))),
        "overlapping": (file("c1.csv", range(5000)), file("c2.csv", range(1000, 6000))),
    }
    db, faults = cluster.connect(), []
    for table, (first, second) in cases.items():
        db.execute(f"CREATE TABLE {table} (n int, unused int, kw float8, meter text)")
        load(cluster, table, first).check_returncode()
        if not CONTROL:
            db.execute(f"ALTER TABLE {table} DROP COLUMN unused")
        load(cluster, table, second)
        rows = count(db, table)
        (distinct,) = db.execute(f"SELECT count(DISTINCT n) FROM {table}").fetchone()
        if rows != distinct:
            faults.append(f"{table}: expected {distinct} rows, got {rows}")
verdict(faults, "no row was loaded twice")
