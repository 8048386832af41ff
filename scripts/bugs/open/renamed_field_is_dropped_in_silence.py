"""Promise: a source saves each record, as a row or a reject, and loses no value unasked.

Trigger: after only one record, where a source needs 100 to notice, the producer renames its field `kwh` to `energy`, so the record has a field without a column and lacks that column's.
Right: the record is rejected, or the source fails, as `load` refuses such a file. docs/kafka.md admits that other fields are left out.
Control: the field keeps its name.
"""

import sys

from _kafka import Kafka, caught_up
from _keep import CONTROL, ask, run, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    kafka.send("in", [{"id": 1, "kwh": 5}, {"id": 1, "kwh" if CONTROL else "energy": 6}])
    run(
        db := cluster.connect(),
        "CREATE TABLE t (id int PRIMARY KEY, kwh int)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in"),
    )
    caught_up(db, "s", 20)
    got = ask(db, "SELECT kwh FROM t")

verdict(
    got == "NULL" and "the values 5 and 6 are both gone: the row has NULL, with no reject",
    f"the row has {got}",
)
