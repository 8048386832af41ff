"""Promise: a backup is one epoch, and its tables are Parquet that other programs can read.

Trigger: a column is dropped, and a customer is deleted from a table and erased from its view, as the manual says.
Only then, and after `epoch_history`, the first backup is taken.
Right: it has neither the column's values nor the customer. The manual admits that both stay on the nodes' disks.
Control: those values are never written.
"""

import sys
import time

import pyarrow.parquet
from _keep import CONTROL, run, tool, verdict

import lab

CARD, NAME = "4111-1111-1111-1111", "Kari Nordmann"
with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, place = cluster.connect(), cluster.folder / "backup"
    card, name = ("none", "nobody") if CONTROL else (CARD, NAME)
    run(db, "ALTER SYSTEM SET epoch_history = '1 second'")
    for table, key in (("payments", ""), ("customers", "PRIMARY KEY")):
        run(
            db,
            f"CREATE TABLE {table} (id int {key}, card text)",
            f"INSERT INTO {table} VALUES (1, '{card}')",
            f"ALTER TABLE {table} DROP COLUMN card",
        )
    run(
        db,
        "CREATE TABLE usage (name text, ts timestamptz, kwh int) WITH (time_column = 'ts', retention = '90 days')",
        "CREATE MATERIALIZED VIEW peaks AS SELECT name, max(kwh) FROM usage GROUP BY name",
        f"INSERT INTO usage VALUES ('{name}', now() - interval '1 year', 100), ('{name}', now(), 2), ('other', now(), 3)",
        f"DELETE FROM usage WHERE name = '{name}'",
        f"DELETE FROM peaks WHERE name = '{name}'",
    )
    time.sleep(5)
    tool(cluster, "backup", place)
    texts = {
        it.relative_to(place).parent: str(pyarrow.parquet.read_table(it).to_pylist())
        for it in place.rglob("*.parquet")
    }
    kept = [
        f"{secret} in {folder}"
        for folder, text in sorted(texts.items())
        for secret in (CARD, NAME)
        if secret in text
    ]

verdict(kept and "the new backup has " + ", ".join(kept), "the backup has neither")
