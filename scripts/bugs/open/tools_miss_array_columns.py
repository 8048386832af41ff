"""Promise: JDBC and DuckDB's ATTACH work, and arrays work in tables.

Trigger: a table has an array column.
Right: JDBC's getColumns lists it, and DuckDB's SELECT * and its copy of the table have it.
The control makes that column a text.
DuckDB is tried if the Python beside $DBT has its extension, as scripts/clients/tools.txt gives it.
"""

import os
import subprocess
import sys
from pathlib import Path

import _jdbc

from lab import Cluster

ATTACH = """
import duckdb, sys
db = duckdb.connect(config={"autoinstall_known_extensions": False})
db.load_extension(sys.argv[2])
db.execute(f"ATTACH '{sys.argv[1]}' AS db (TYPE postgres)")
db.execute("CREATE TABLE archive AS SELECT * FROM db.readings")
print(*[it[0] for it in db.execute("SELECT * FROM archive").description])
"""
COLUMNS = """var all = db.getMetaData().getColumns(null, "public", "readings", "%");
while (all.next()) System.out.print(all.getString("COLUMN_NAME") + " ");"""

with Cluster(sys.argv[1], nodes=1) as cluster:
    db, of = cluster.connect(), "text" if "--control" in sys.argv else "float8[]"
    db.execute(f"CREATE TABLE readings (id int, volts {of}, kwh int)")
    db.execute("INSERT INTO readings VALUES (1, '{229.5,231}', 7)")
    db.execute("FLUSH")
    seen = {"JDBC": _jdbc.run(cluster, COLUMNS)}
    tools = Path(os.environ.get("DBT", "/nowhere/bin/dbt")).parent
    for extension in list(tools.parent.glob("lib/*/*/*/extensions/*/*.duckdb_extension"))[:1]:
        argv = [tools / "python", "-c", ATTACH, cluster.url(), extension]
        seen["DuckDB"] = subprocess.check_output(argv, text=True, timeout=60).strip()
if set(seen.values()) != {"id volts kwh"}:
    print(f"BUG: expected the columns id volts kwh, but got {seen}")
    sys.exit(1)
print(f"HOLDS: {' and '.join(seen)} saw all three columns")
