"""Promise: deleted rows leave the files, and a region's objects are deleted once its nodes are up.

Trigger: an upload to the cold store is held up on its way, and its node is killed and restarted.
The table is dropped and its objects are deleted. The upload then arrives.
Right: in the end the store has no object of the table.
Control: the upload arrives before the restart.
"""

import time

from _change import until
from _roles import CONTROL, run, verdict
from _upload import deleted, released, uploading

with uploading() as (cluster, objects, _):
    cluster.kill(1)
    if CONTROL:
        released.set()
        assert until(objects, 10)
    cluster.start(1)
    cluster.wait_whole()
    deleted.clear()
    run(cluster.connect(), "DROP TABLE customers")
    print("the store was asked to delete:", deleted.wait(45))
    time.sleep(3)
    released.set()
    time.sleep(2)
    until(lambda: not objects(), 150)
    left = objects()
verdict(
    [f"expected no object of the dropped table, but {len(left)} stayed"] * bool(left),
    "no object stayed",
)
