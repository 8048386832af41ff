"""Promise: every row of a Parquet file is loaded, or the file is refused.

Trigger: the footer's total of rows is 0, as an early Rust writer left it, while its row group
has the right count. pyarrow and DuckDB read all the rows.
Right: 50 rows, or an error. The control's footer has the true total.
"""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from _load import CONTROL, bench

with bench("all the rows were loaded, or the file was refused") as b:
    pq.write_table(pa.table({"n": range(1000, 1050)}), "a.parquet", store_schema=False)
    if not CONTROL:
        with open("a.parquet", "r+b") as file:
            # The total, 50 in zigzag form, is followed by a list of one row group.
            file.seek(file.read().rindex(b"\x16\x64\x19\x1c") + 1)
            file.write(b"\0")
    assert pq.read_table("a.parquet").num_rows == 50
    assert len(duckdb.sql("SELECT n FROM 'a.parquet'").fetchall()) == 50
    b.sql("CREATE TABLE t (n int)")
    failed = b.run("load", "t", "a.parquet")
    b.expect("rows", b.count("t"), 0 if failed else 50)
