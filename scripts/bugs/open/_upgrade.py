"""What the scripts about an upgrade from the previous release share."""

import sys

from _change import restart_all
from _keep import run, until

from lab import Cluster


def finish_upgrade(cluster: Cluster) -> None:
    """Restarts the nodes with the build under test, and waits until they use its format."""
    restart_all(cluster, sys.argv[1])
    with cluster.connect() as db:
        run(db, "ALTER SYSTEM SET finish_upgrade_after = '1 second'")
        until(lambda: "upgrading" not in cluster.command("status").stdout)
        run(db, "FLUSH")
