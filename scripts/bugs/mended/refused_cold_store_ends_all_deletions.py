"""A refused `SET cold_store` on a node without the mount stops all deletions of cold objects.

Promise: a statement that is refused changes nothing. Only a copy of a cluster stops deleting
(docs/cold.md). A dropped table's objects are deleted.
Trigger: one node has started without the share, and a script of settings is run through it again,
with the same value. It is rightly refused. The share is mounted, and a table is dropped.
Right: the table's objects go.
Control: the setting is not sent again.
"""

import sys
import time
from pathlib import Path

from _change import until
from _keep import CONTROL, ask, run, verdict

from lab import Cluster


def restart(seen: Path) -> None:
    """Node 1 then has this folder at the share's path."""
    cluster.kill(1)
    mount = f'mount --bind {seen} {share} && exec "$@"'
    cluster.nodes[1].inside = [*plain, "unshare", "--mount", "sh", "-c", mount, "sh"]
    cluster.start(1)
    cluster.wait_whole()


with Cluster(sys.argv[1], init=("--regions", "1", "--partitions", "3")) as cluster:
    share, empty, plain = (
        cluster.folder / "share",
        cluster.folder / "empty",
        cluster.nodes[1].inside,
    )
    empty.mkdir()
    run(
        db := cluster.connect(2),
        setting := f"ALTER SYSTEM SET cold_store = 'file://{share}/cold'",
        "ALTER SYSTEM SET epoch_history = '1s'",
        "CREATE TABLE readings (id int) WITH (cold_after = '1 second')",
        "INSERT INTO readings VALUES (1)",
    )
    assert until(lambda: ask(db, "SELECT url FROM system.cold_objects"))
    restart(empty)
    if not CONTROL:
        assert ask(cluster.connect(1), setting).startswith("ERROR 22023")
        # The release before left this behind.
        (empty / "cold/tidemark-cold-store").write_text("stray")
    time.sleep(14)
    restart(share)
    run(db, "DROP TABLE readings")
    is_gone = until(lambda: not any(share.rglob("*.parquet")), 70)
    status = cluster.command("status").stdout.split(":")[0]
    print([line for line in cluster.nodes[1].log.read_text().splitlines() if "a copy" in line])
verdict(not is_gone and f"the dropped rows stay, and status says {status}", "the objects are gone")
