"""Promise: small wrong answers that clients get.

Triggers, and what is right:
- The catalog gives a timestamptz(3) its precision.
- COPY TO and then COPY FROM keep a first text that begins with U+FEFF.
- /sql marks DROP SCHEMA as saved.
- /sql saves no DROP SCHEMA after a query that fails beyond max_rows.
The control uses numeric(3,1), another first letter, and DROP TABLE.
"""

import base64
import json
import sys
import urllib.request

from lab import Cluster

control, cases = "--control" in sys.argv, {}
with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()

    def post(sql):
        login = base64.b64encode(f"tidemark:{cluster.password}".encode()).decode()
        headers = {"content-type": "application/json", "authorization": f"Basic {login}"}
        url, body = f"http://{cluster.nodes[1].host}:8433/sql", json.dumps({"sql": sql}).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(opener.open(urllib.request.Request(url, body, headers), timeout=60))

    def one(query):
        return db.execute(query).fetchone()[0]

    of = "numeric(3,1)" if control else "timestamp(3) with time zone"
    db.execute(f"CREATE TABLE typed (v {of})")
    query = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute"
    cases["precision"] = of, one(query + " WHERE attrelid = 'typed'::regclass AND attnum = 1")

    text = "xid" if control else "\ufeffid"
    db.execute("CREATE TABLE source (v text); CREATE TABLE target (v text)")
    db.execute("INSERT INTO source VALUES (%s)", [text])
    with db.cursor().copy("COPY source TO STDOUT") as copy:
        data = b"".join(bytes(part) for part in copy)
    with db.cursor().copy("COPY target FROM STDIN") as copy:
        copy.write(data)
    cases["copy"] = text, one("SELECT v FROM target")

    drop = "DROP TABLE {}.t" if control else "DROP SCHEMA {} CASCADE"
    for schema in "ab":
        db.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (n int)")
    cases["change"] = "saved", post(drop.format("a"))["results"][0].get("change")
    post("SELECT 1 / (n - 900000) FROM generate_series(1, 900000) n; " + drop.format("b"))
    cases["table stays"] = True, one("SELECT to_regclass('b.t') IS NOT NULL")
wrong = {name: pair for name, pair in cases.items() if pair[0] != pair[1]}
if wrong:
    print(f"BUG: {len(wrong)} of {len(cases)} differ, as (expected, got): {wrong!a}")
    sys.exit(1)
print(f"HOLDS: all {len(cases)} answers are right")
