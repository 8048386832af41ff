"""Runs the scripts that show the open bugs, as expected failures.

A script ends with a line that begins with BUG, or with HOLDS if its bug did not show. Several are
races, so either is accepted. The run fails if no bug shows, or if over a tenth of the scripts give
no verdict: then the lab is broken.

The scripts in mended/ test fixes that need the lab's faults. Each of those must hold.

Needs root, iproute2, nftables, e2fsprogs, openssl, faketime, strace, PgBouncer, PostgreSQL's JDBC
driver, a JDK, Maven, and SeaweedFS or micromamba. A script that upgrades from an earlier release is
skipped unless a variable such as BINARY_0_3 names a build of that.
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients.installing import install
from measure import s3

HERE = Path(__file__).resolve().parent
LIMIT_S = 300
CORES_PER_SCRIPT = 2
SHOWN, HIDDEN, UNCLEAR = "failed as expected", "did not show", "gave no verdict"
SKIPPED = "skipped"


def output_of(script: Path, arguments: list[str]) -> list[str]:
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile("w+") as output:
        os.chmod(scratch, 0o711)  # PgBouncer runs as another user.
        process = subprocess.Popen(
            [sys.executable, script, *arguments],
            stdout=output,
            stderr=output,
            env=os.environ | {"PYTHONPATH": f"{HERE}:{HERE}/open", "TMPDIR": scratch},
            start_new_session=True,
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(LIMIT_S)
        # Its nodes are in its process group.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        output.seek(0)
        return output.read().splitlines()


def judge(script: Path, arguments: list[str]) -> str:
    if unset := set(re.findall(r"BINARY_\w+", script.read_text())) - set(os.environ):
        print(f"{script.stem} {SKIPPED}: it needs {' and '.join(sorted(unset))}", flush=True)
        return SKIPPED
    began = time.monotonic()
    lines = output_of(script, arguments)
    verdicts = [line for line in lines if line.startswith(("BUG", "HOLDS"))]
    last = (verdicts or lines or [""])[-1]
    outcome = UNCLEAR if not verdicts else SHOWN if last.startswith("BUG") else HIDDEN
    print(f"{script.stem} {outcome} in {time.monotonic() - began:.0f} s: {last[:300]}", flush=True)
    return outcome


def install_tools() -> None:
    jars = [str(HERE.parent / "with-kafka"), "--jars"]
    installers: dict[str, Callable[[], str]] = {
        "KAFKA_JARS": lambda: subprocess.check_output(jars, text=True).strip(),
        "WEED": s3.program,
        "DBT": lambda: str(install("tools") / "dbt"),
    }
    for name in installers.keys() - os.environ.keys():
        os.environ[name] = installers[name]()


def main() -> None:
    parser = argparse.ArgumentParser(
        "open-bugs", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scripts", nargs="*", type=Path, help="default: all of open/ and mended/")
    parser.add_argument("--binary", type=Path, default=HERE.parents[1] / "target/debug/tidemark")
    parser.add_argument("--control", action="store_true", help="leave out the triggers")
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--jobs", type=int, default=max(1, cores // CORES_PER_SCRIPT))
    args = parser.parse_args()
    scripts = args.scripts or sorted((HERE / "open").glob("[!_]*.py"))
    if not args.scripts:
        scripts += sorted((HERE / "mended").glob("*.py"))
    install_tools()
    arguments = [str(args.binary.resolve()), *(["--control"] if args.control else [])]
    with ThreadPoolExecutor(args.jobs) as pool:
        verdicts = list(pool.map(lambda script: (script, judge(script, arguments)), scripts))
    outcomes = Counter(outcome for _, outcome in verdicts)
    open_ones = [
        it for it, outcome in verdicts if it.parent.name != "mended" and outcome != SKIPPED
    ]
    print(", ".join(f"{outcomes[it]} {it}" for it in (SHOWN, HIDDEN, UNCLEAR, SKIPPED)))
    for script, outcome in verdicts:
        if (args.control or script.parent.name == "mended") and outcome in (SHOWN, UNCLEAR):
            sys.exit(f"{script.stem} must hold")
    sys.exit(
        outcomes[UNCLEAR] > len(open_ones) / 10
        or not (outcomes[SHOWN] or args.control or args.scripts)
    )


if __name__ == "__main__":
    main()
