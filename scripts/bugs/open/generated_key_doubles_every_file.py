"""Promise: `load` saves each row once, however often it is interrupted or run again.

Trigger: the table's key has a default, as in the example of docs/types.md
(`id uuid PRIMARY KEY DEFAULT gen_random_uuid()`), and the file leaves that column out.
The load is run twice; another is killed after its first part, and run again.
Right: each row once and a true count, or a refusal that saves nothing.
The control's files have the key.
"""

import subprocess
import time
import uuid

from _load import CONTROL, bench, write


def make(name, rows):
    key = (lambda n: f"{uuid.UUID(int=n)},") if CONTROL else (lambda n: "")
    lines = "".join(f"{key(n)}{n},{'x' * 400}\n" for n in range(rows))
    write(name, ("id," if CONTROL else "") + "n,note\n" + lines)


with bench("each row is there once") as b:
    for table in "events", "broken":
        b.sql(
            f"CREATE TABLE {table} (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int, note text)"
        )
    make("small.csv", 1000)
    if b.run("load", "events", "small.csv"):
        b.expect("rows after a refusal", b.count("events"), 0)
    else:
        b.expect("the count that load reports", int(b.said.split()[1]), b.count("events"))
        b.run("load", "events", "small.csv")
        b.expect("rows after a second run", b.count("events"), 1000)

        make("large.csv", 100_000)
        first = subprocess.Popen(b.argv("load", "broken", "large.csv"))
        while first.poll() is None and not b.count("broken"):
            time.sleep(0.02)
        first.kill()
        first.wait()
        b.run("load", "broken", "large.csv")
        b.expect("rows after a kill and a second run", b.count("broken"), 100_000)
