"""One saved row with a long jsonb kills node after node, again after every restart.

Trigger: 100 views each keep the latest event of an area, with its document. One INSERT of one
document of 16 MB is sent. A jsonb may have 64 MiB, and a row 21 MiB at this cap.
Expected: the views take the row, fall behind or are suspended, within 512MiB, and others are served.
Nodes are killed at twice their cap, as by a container's limit, and are started again.
Control: the column is a text with the same bytes.
"""

import json

from _cap import IS_CONTROL, serves_on

TYPE = "text" if IS_CONTROL else "jsonb"
views = [
    f"""CREATE MATERIALIZED VIEW v{i} AS SELECT DISTINCT ON (site / {i}) site, ts, body
        FROM events ORDER BY site / {i}, ts DESC"""
    for i in range(1, 101)
]
serves_on(
    [f"CREATE TABLE events (site int, ts timestamptz, body {TYPE})", *views],
    (f"INSERT INTO events VALUES (1, now(), %s::{TYPE})", [json.dumps({"log": "x" * 16_000_000})]),
)
