"""Promise: DROP and TRUNCATE act on the table that has that name when they take effect.

Trigger: one connection sends a lone `DROP TABLE staging` while another sends `ALTER TABLE staging RENAME TO live`.
Right: if both succeed, `live` has its row. In no serial order do both succeed.
Control: the DROP is sent after the rename has returned.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1]) as cluster, ThreadPoolExecutor(1) as pool:
    one, other, lost = cluster.connect(1), cluster.connect(2), 0
    for n in range(120):
        run(one, f"CREATE TABLE staging_{n} AS SELECT 1 AS v")
        renamed = pool.submit(ask, one, f"ALTER TABLE staging_{n} RENAME TO live_{n}")
        renamed.result() if CONTROL else time.sleep(n % 60 / 2000)
        said = ask(other, f"DROP TABLE staging_{n}") + renamed.result()
        lost += not said and ask(one, f"SELECT v FROM live_{n}") != "1"

verdict(
    lost and f"in {lost} of 120 races both succeeded, and the renamed table is gone",
    "no renamed table was dropped",
)
