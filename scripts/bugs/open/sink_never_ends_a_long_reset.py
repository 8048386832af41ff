"""Promise: a sink sends its whole view at its start, if that fits one node's memory.

Trigger: the link to Kafka passes 300 kB/s, so a table of 24 MB takes over a minute.
Right: the topic has all rows within 150 s.
Control: the same link, and a third of the rows.
"""

import sys

from _kafka import Kafka, replay, until
from _keep import CONTROL, ask, run, verdict

import lab

ROWS = 8_000 if CONTROL else 24_000
with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("out")
    run(db := cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, note text)")
    with db.cursor().copy("COPY t FROM STDIN") as copy:
        for id in range(ROWS):
            copy.write_row((id, lab.secrets.token_urlsafe(750)))
    rule = "tcp dport 9091 limit rate over 300 kbytes/second drop"
    lab.sh(
        *cluster.nodes[1].inside,
        "nft",
        "-f",
        "-",
        stdin=f"table ip slow {{\nchain out {{\ntype filter hook output priority 0;\n{rule}\n}}\n}}\n",
    )
    run(db, "CREATE SINK s FROM t INTO " + kafka.options("out"))
    until(lambda: ask(db, "SELECT lag_epochs FROM system.sinks") != "NULL", 150)
    got, state = len(replay(kafka.read("out"))), ask(db, "SELECT state, error FROM system.sinks")

verdict(
    got != ROWS and f"after 150 s the topic has {got} of {ROWS} rows; the sink is {state}",
    f"all {ROWS} rows came",
)
