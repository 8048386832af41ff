"""A query that unnests one row of 140 kB stays within --memory.

Trigger: the query also reads the array or document beside its elements, as the example in
docs/types.md does, and as `a[i]` over `generate_subscripts` must. The table has one row: a year of
quarter hours (35,040 numbers), or a document of 15,000 readings.
Expected: the answer, or 53200, at 1GiB. The node is killed at twice its cap.
Control: the same rows are unnested, but the array is not read beside them.
"""

import json
from decimal import Decimal

from _cap import IS_CONTROL, within_cap

BODY = json.dumps({"fw": "2.1", "volts": [230.5] * 15_000})
SETUP = [
    "CREATE TABLE events (fw text, body jsonb, kwh int[])",
    f"INSERT INTO events SELECT '2.1', '{BODY}', array_agg(1) FROM generate_series(1, 35040)",
]
SUBSCRIPTS = "SELECT sum(kwh[i]) FROM events, generate_subscripts(kwh, 1) i"
MANUAL = """SELECT body ->> 'fw', max(v::numeric)
    FROM events, jsonb_array_elements_text(body -> 'volts') v GROUP BY 1"""
if IS_CONTROL:
    SUBSCRIPTS = "SELECT sum(v) FROM events, unnest(kwh) v"
    MANUAL = MANUAL.replace("body ->> 'fw'", "fw")
within_cap(
    [
        ("subscripts", SETUP, SUBSCRIPTS, [(35040,), "53200"]),
        ("the manual's query", SETUP, MANUAL, [("2.1", Decimal("230.5")), "53200"]),
    ]
)
