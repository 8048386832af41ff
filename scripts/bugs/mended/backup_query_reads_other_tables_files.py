"""The manual's DuckDB query of a later backup counts a table's rows twice, or misses most of them.

Promise: docs/backup.md: tables are plain Parquet, and this query reads one table's files.
Trigger: between two backups to one place, a table is renamed, or `restore --table --as` copies a keyed one.
Right: the query counts each table's own rows, though a shared file's path has another name.
Control: the later backup says `--full`.
"""

import os
import re
import sys
from pathlib import Path

import duckdb
from _keep import CONTROL, run, tool, verdict

import lab

PAGE = (Path(lab.__file__).resolve().parents[2] / "docs/backup.md").read_text()
QUERY = re.search(r'duckdb -c "(.*?)"\n', PAGE, re.S)[1]

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, place, wrong = cluster.connect(), cluster.folder / "monday", []
    run(db, "CREATE TABLE staging (a int)", "CREATE TABLE prices (a int PRIMARY KEY)")
    run(db, *(f"INSERT INTO {it} SELECT generate_series(1, 1000)" for it in ("staging", "prices")))
    tool(cluster, "backup", place)
    tool(cluster, "restore", place, "--table", "prices", "--as", "prices_of_monday")
    run(db, "ALTER TABLE staging RENAME TO readings", "INSERT INTO readings VALUES (1)")
    tool(cluster, "backup", place, *["--full"] * CONTROL)
    (manifest,) = place.glob("backup-*/manifest.json")
    os.chdir(place)
    for table, rows in {"readings": 1001, "prices": 1000}.items():
        query = QUERY.replace("readings", table).replace("'manifest.json'", f"'{manifest}'")
        if (found := duckdb.sql(query).fetchall()[0][0]) != rows:
            wrong.append(f"{table} has {rows} rows, and the query counts {found}")
verdict("; ".join(wrong), "the query counts each table's rows")
