"""Promise: an acknowledged write is saved.

Trigger: two clients share PgBouncer in transaction mode. One names its writes with a plain `SET write_id`,
as release 0.2.0 advised, and sends one again. Between its SET and its INSERT comes the other's unnamed INSERT.
Right: each acknowledged row is there once, or a statement is refused. docs/clients.md admits that this "loses or doubles rows".
Control: SET LOCAL, in the write's transaction.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg
from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster, tempfile.TemporaryDirectory() as folder:
    run(db := cluster.connect(), "CREATE TABLE readings (client text)")
    Path(folder).chmod(0o755)
    (settings := Path(folder, "pool.ini")).write_text(
        f"[databases]\ntidemark = host={cluster.nodes[1].host} port=5433 user=tidemark password={cluster.password}\n"
        "[pgbouncer]\nlisten_addr = 192.0.2.254\nunix_socket_dir =\nauth_type = any\npool_mode = transaction\n"
    )
    pool = subprocess.Popen(["pgbouncer", "--quiet", "--user", "nobody", settings])
    try:
        time.sleep(2)
        a, b = (
            psycopg.connect("postgresql://tidemark@192.0.2.254:6432/tidemark", autocommit=True)
            for _ in "ab"
        )
        name, write = "write_id = 'a:1'", "INSERT INTO readings VALUES ('{}')".format
        first, second = (
            ("SELECT 1", f"SET LOCAL {name}; {write('a')}")
            if CONTROL
            else (f"SET {name}", write("a"))
        )
        confirmed = set()
        for client, statement, row in [
            (a, first, None),
            (a, second, "a"),
            (a, first, None),
            (b, write("b"), "b"),
            (a, second, "a"),
        ]:
            if ask(client, statement).startswith("ERROR"):
                break
            confirmed |= {row} - {None}
    finally:
        pool.kill()
        pool.wait()
    run(db, "FLUSH")
    got, right = ask(db, "SELECT client FROM readings ORDER BY 1"), ", ".join(sorted(confirmed))

verdict(
    got != right and f"the confirmed rows are {right}, and the table has {got}",
    f"the table has the confirmed rows: {got}",
)
