"""The files of a killed backup are tidied only after a later one succeeds, so they can keep all from succeeding.

Promise: after a killed backup the next one tidies up.
Trigger: the place has room for 2.4 backups, and each is taken with --full --keep 1. The second is killed
after over half of its files. Its claim is deleted, as the command advises in place of waiting.
Right: the next backup succeeds.
Control: the second backup is not killed.
"""

import shutil
import sys

from _keep import CONTROL, begin, run, tool, until, verdict

import lab


def used(folder):
    return shutil.disk_usage(folder).used


with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, place = cluster.connect(), cluster.folder / "place"
    run(
        db,
        "CREATE TABLE t (id int PRIMARY KEY, note text)",
        "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 900000) g",
    )
    place.mkdir()
    lab.sh("mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", place)
    try:
        words = ["backup", place, "--full", "--keep", "1"]
        tool(cluster, *words)
        size = used(place)
        lab.sh("mount", "-o", f"remount,size={int(2.4 * size)}", place)
        second = begin(cluster, *words, "--jobs", "1")
        if not CONTROL:
            until(lambda: used(place) > 1.55 * size, pause=0.001)
            second.kill()
        second.wait(60)
        for claim in place.glob("unfinished-*"):
            claim.unlink()
        later = [tool(cluster, *words, must=False) for _ in range(3)]
    finally:
        lab.sh("umount", "--lazy", place)
failed = [it for it in later if it.returncode]
verdict(
    failed
    and f"expected the next backup to tidy up and succeed; {len(failed)} of 3 failed: {failed[-1].stderr.split(': ')[-1].split(' at path')[0].strip()}",
    "all three succeeded",
)
