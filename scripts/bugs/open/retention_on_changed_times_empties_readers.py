"""A replacement that changes a view's times and gives it a first retention takes rows from its readers.

Trigger: the new query moves each row's time back, past the new retention.
Right: the reader keeps its sum, or the statement gets 55000.
Control: the times stay as they are.
"""

import sys

from _sql import CONTROL, error_of, rows, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    run(
        db := cluster.connect(),
        "CREATE TABLE readings (ts timestamptz, kw int)",
        "CREATE MATERIALIZED VIEW load AS SELECT ts, kw FROM readings",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(kw) FROM load",
        "INSERT INTO readings VALUES (now(), 3)",
    )
    error = error_of(
        db,
        "CREATE OR REPLACE MATERIALIZED VIEW load WITH (time_column = 'ts', retention = '7 days') "
        f"AS SELECT ts - interval '{0 if CONTROL else 30} days' AS ts, kw FROM readings",
    )
    total = rows(db, "SELECT * FROM total")
wrong = [f"the reader has {total} after {error or 'no error'}"] * (total != [(3,)])
verdict(wrong, "the reader keeps its sum")
