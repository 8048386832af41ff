"""Once a keyed row that 0.3.0 loaded has expired, `load` refuses its file, and so loads no new one.

Promise: `load readings *.csv` can be run as often as one likes, and adds the new files.
Trigger: 0.3.0 loaded the first file, whose row has since passed the table's retention.
Right: the second file's row is saved.
Control: the first file is loaded after the upgrade.
Needs BINARY_0_3.

Known issue (Files, backups and the cold tier): `load` [refuses a keyed file with an expired row] if
an earlier release loaded it, or if a row that is about to expire has been edited.
"""

import os
from datetime import UTC, datetime

from _change import load
from _keep import CONTROL, ask, run, until, verdict
from _upgrade import finish_upgrade

from lab import Cluster


def load_with_a_new_file(meter):
    (cluster.folder / f"day{meter}.csv").write_text(f"meter,ts\n{meter},{datetime.now(UTC)}\n")
    return load(cluster, "readings", *sorted(cluster.folder.glob("*.csv")))


with Cluster(os.environ["BINARY_0_3"], nodes=1) as cluster:
    run(
        cluster.connect(),
        "CREATE TABLE readings (meter int, ts timestamptz, PRIMARY KEY (meter, ts))"
        " WITH (time_column = 'ts', retention = '15 seconds')",
    )
    if CONTROL:
        finish_upgrade(cluster)
    load_with_a_new_file(1).check_returncode()
    if not CONTROL:
        finish_upgrade(cluster)
    run(db := cluster.connect(), "FLUSH")
    until(lambda: not ask(db, "TABLE readings"), pause=0.5)
    said = load_with_a_new_file(2).stderr.strip()
    run(db, "FLUSH")
    found = ask(db, "SELECT meter FROM readings")
verdict(found != "2" and f"the new file is not loaded: {said}", "the new file's row is saved")
