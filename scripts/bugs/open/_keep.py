"""What the scripts about backups and the cold tier share."""

import subprocess
import sys
import time

import psycopg

CONTROL = "--control" in sys.argv


def ask(db, statement):
    """The rows as the server spells them, or `ERROR code: message`."""
    try:
        result = db.execute(statement).pgresult
    except psycopg.Error as error:
        if not error.sqlstate:
            raise
        return f"ERROR {error.sqlstate}: {error}"
    rows = ([result.get_value(r, c) for c in range(result.nfields)] for r in range(result.ntuples))
    return ", ".join("|".join("NULL" if v is None else v.decode() for v in row) for row in rows)


def run(db, *statements):
    for statement in statements:
        db.execute(statement)


def tool(cluster, *words, must=True, **options):
    """Runs a command, and prints what it said."""
    done = cluster.command(*words, **options)
    shown = " ".join(str(it).replace(str(cluster.folder) + "/", "") for it in words)
    print(
        f"$ tidemark {shown} -> {done.returncode}: {(done.stdout + done.stderr).strip()[-900:]}",
        flush=True,
    )
    if must and done.returncode:
        raise RuntimeError("the command failed")
    return done


def begin(cluster, *words):
    """Starts a command, and does not wait for it."""
    nodes = ",".join(f"{it.host}:7433" for n, it in cluster.nodes.items() if cluster.alive(n))
    argv = [cluster.binary, *map(str, words), "--connect", nodes]
    argv += ["--secret-file", cluster.folder / "secret"]
    return subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def until(test, seconds=60, pause=0.1):
    deadline = time.monotonic() + seconds
    while not test():
        if time.monotonic() > deadline:
            raise TimeoutError("the script's setup did not come about")
        time.sleep(pause)


def verdict(bug, holds):
    print(f"BUG: {bug}" if bug else f"HOLDS: {holds}")
    sys.exit(1 if bug else 0)
