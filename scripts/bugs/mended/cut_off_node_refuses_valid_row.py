"""Promise: a statement never runs against a definition that was replaced before it began.

Trigger: a node cannot hear the coordinator for half a second, and then loses half of its packets.
In that half second an `int` column is widened through another. After that has returned, a client
of the first inserts 2^40.
Right: it is saved, or gets a code that has it sent again (57P03, 40001, 40003). 22003 has a producer drop the row as bad.
Control: the node is not cut off.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1]) as cluster:
    answers = []
    for n in range(20):
        main = cluster.coordinator()
        away = main % 3 + 1
        db, writer = cluster.connect(main), cluster.connect(away)
        run(db, f"CREATE TABLE t{n} (v int)", f"ALTER SYSTEM DRAIN NODE {cluster.node_id(away)}")
        run(writer, f"INSERT INTO t{n} VALUES (1)", "SET statement_timeout = '30s'")
        time.sleep(2)
        CONTROL or cluster.cut([(away, main)])
        began = time.monotonic()
        run(db, f"ALTER TABLE t{n} ALTER COLUMN v TYPE bigint")
        altered = time.monotonic()
        CONTROL or cluster.cut([(away, it) for it in cluster.nodes if it != away], percent=50)
        answers.append(ask(writer, f"INSERT INTO t{n} VALUES ({2**40})"))
        print(
            f"ALTER took {altered - began:.1f} s, INSERT {time.monotonic() - altered:.1f} s: {answers[-1]}"
        )
        if "22003" in answers[-1]:
            break
        cluster.heal()
        cluster.kill(away)
        cluster.start(away)
        cluster.wait_whole()

wrong = sum("22003" in it for it in answers)
verdict(
    wrong and f"{wrong} of {len(answers)} valid rows got 22003, by the type that had been replaced",
    "no row was judged by the old type",
)
