"""One node, a scratch folder, and `tidemark load` and `export` against them."""

import contextlib
import os
import subprocess
import sys

from lab import Cluster

CONTROL = "--control" in sys.argv


class Bench:
    def __init__(self, cluster):
        self.cluster, self.db, self.wrong = cluster, cluster.connect(), []

    def argv(self, *words, user="tidemark"):
        url = self.cluster.url().replace("tidemark", user, 1)
        return [self.cluster.binary, *words, "--connect", url]

    def run(self, *words, user="tidemark"):
        """Gives the exit code."""
        done = subprocess.run(
            self.argv(*words, user=user), capture_output=True, text=True, timeout=150, check=False
        )
        self.said = (done.stdout + done.stderr).strip()
        print(f"$ tidemark {' '.join(words)}\n  [{done.returncode}] {self.said}")
        return done.returncode

    def sql(self, text):
        cursor = self.db.execute(text)
        return cursor.fetchall() if cursor.description else None

    def rows(self, query):
        self.sql("FLUSH")
        return self.sql(query)

    def count(self, table):
        return self.rows(f"SELECT count(*) FROM {table}")[0][0]

    def expect(self, what, found, *allowed):
        if found not in allowed:
            self.wrong.append(f"{what}: expected {' or '.join(map(str, allowed))}, got {found}")


def write(name, text, mode="w"):
    with open(name, mode, newline="") as file:
        file.write(text)


@contextlib.contextmanager
def bench(holds):
    with Cluster(sys.argv[1], nodes=1) as cluster:
        (folder := cluster.folder / "files").mkdir()
        os.chdir(folder)
        own = Bench(cluster)
        yield own
    print("BUG: " + "; ".join(own.wrong) if own.wrong else f"HOLDS: {holds}")
    sys.exit(bool(own.wrong))
