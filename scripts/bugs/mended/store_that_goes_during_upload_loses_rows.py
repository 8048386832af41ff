"""Promise: rows leave the nodes' disks only for a store that their nodes share.

Trigger: the store's marker goes while an upload is on its way, as when a mount is lost. It then comes back,
and so hides what was written meanwhile.
Right: the rows go cold later, and every listed object exists.
Control: the store stays.
"""

import time

from _change import until
from _roles import CONTROL, verdict
from _upload import released, uploading

MARKER = "lab/cold/tidemark-cold-store"
with uploading() as (cluster, objects, server):
    db = cluster.connect()
    if not CONTROL:
        server.files.move(MARKER, "lab/away")
    released.set()
    assert until(objects)
    time.sleep(5)
    if not CONTROL:
        for path in objects():
            server.files.delete_file(path)
        server.files.move("lab/away", MARKER)
    listing = "SELECT replace(url, 's3://', '') FROM system.cold_objects"
    assert until(lambda: db.execute(listing).fetchall())
    missing = {url for (url,) in db.execute(listing)} - set(objects())
verdict([f"these are listed, but gone: {missing}"] * bool(missing), "every listed object exists")
