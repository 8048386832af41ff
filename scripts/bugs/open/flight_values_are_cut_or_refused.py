"""Promise: and docs/flight.md: an array is a list, a document a string, and an ingest converts
values as COPY would read their text.

Trigger: ADBC sends the Arrow types that Python's values ordinarily get.
Right: each is saved as the text beside it, which is what COPY gives.
The control sends the same values as strings, and casts the parameter.
"""

import datetime
import sys
from decimal import Decimal

from lab import Cluster

control, wrong = "--control" in sys.argv, []
with Cluster(sys.argv[1], nodes=1) as cluster:
    import adbc_driver_flightsql.dbapi as flight
    import pyarrow as pa

    noon = datetime.datetime(2027, 1, 5, 12, tzinfo=datetime.UTC)
    CASES = [
        ("time", pa.array([36000_999999600], pa.time64("ns")), "10:00:00.9999996", "10:00:01"),
        ("timestamptz[]", pa.array([[noon]]), "{2027-01-05 12:00Z}", '{"2027-01-05 12:00:00+00"}'),
        ("numeric[]", pa.array([[Decimal("1.50")]]), "{1.50}", "{1.50}"),
        ("text[]", pa.array([[]]), "{}", "{}"),
        ("jsonb", None, '{"a":1}', '{"a": 1}'),
    ]
    db, login = cluster.connect(), {"username": "tidemark", "password": cluster.password}
    address = f"grpc://{cluster.nodes[1].host}:9433"
    with flight.connect(address, db_kwargs=login, autocommit=True) as adbc:
        for n, (of, array, text, expected) in enumerate(CASES):
            db.execute(f"CREATE TABLE t{n} (v {of})")
            try:
                with adbc.cursor() as cursor:
                    if array is None:
                        cursor.execute(
                            f"INSERT INTO t{n} VALUES ($1{'::jsonb' * control})", (text,)
                        )
                    else:
                        rows = pa.table({"v": [text] if control else array})
                        cursor.adbc_ingest(f"t{n}", rows, mode="append")
                db.execute("FLUSH")
                found = db.execute(f"SELECT v::text FROM t{n}").fetchone()[0]
            except flight.Error as error:
                found = str(error)[:120]
            if found != expected:
                print(f"{of}: expected {expected}, got {found}")
                wrong.append(of)
if wrong:
    print(f"BUG: expected all {len(CASES)} values to be saved as COPY saves them, but not {wrong}")
    sys.exit(1)
print(f"HOLDS: all {len(CASES)} values were saved as COPY saves them")
