"""Seven nodes that are about to lose nodes 2 and 3, while node 1 is behind."""

import itertools
import sys

import psycopg

from lab import Cluster


def seven_nodes(partitions: int = 1) -> Cluster:
    shape = ("--partitions", str(partitions), "--regions", "7")
    return Cluster(sys.argv[1], nodes=7, memory="256MiB", init=shape)


def producers(cluster: Cluster, db: psycopg.Connection) -> tuple[str, list[str]]:
    """One whose region only node 1 will have, and those whose regions lose no replica.

    It finds them by writing zeros to the table `journal`.
    """
    lost = {cluster.node_id(2), cluster.node_id(3)}
    regions = db.execute("SELECT region_id, replicas FROM system.regions").fetchall()
    nodes = {region: set(map(int, ids.split(","))) for region, ids in regions}
    names: dict[int, str] = {}
    for n in itertools.takewhile(lambda _: len(names) < len(nodes), itertools.count()):
        db.execute(f"SET write_id = 'p{n}:0'; INSERT INTO journal VALUES (0)")
        [(write,)] = db.execute("SHOW last_write").fetchall()
        names[int(write.split("/")[0])] = f"p{n}"
    doomed = next(names[it] for it in nodes if nodes[it] == lost | {cluster.node_id(1)})
    return doomed, [names[it] for it in nodes if not nodes[it] & lost]


def recover(cluster: Cluster) -> str:
    """Runs the command, and gives its report."""
    done = cluster.command("recover", "--accept-data-loss")
    print(done.stdout + done.stderr, end="")
    assert done.returncode == 0
    return str(done.stdout)
