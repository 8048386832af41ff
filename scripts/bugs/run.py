"""Runs the scripts that show the open bugs, as expected failures.

A script ends with a line that begins with BUG, or with HOLDS if its bug did not show. Several are
races, so either is accepted. The run fails if docs/known-issues.md does not list a script,
if no bug shows, or if over a tenth of the scripts give no verdict: then the lab is broken.

Needs root, iproute2, nftables, e2fsprogs, openssl and faketime.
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_S = 300
CORES_PER_SCRIPT = 3
SHOWN, HIDDEN, UNCLEAR = "failed as expected", "did not show", "gave no verdict"


def output_of(script: Path, arguments: list[str]) -> list[str]:
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile("w+") as output:
        process = subprocess.Popen(
            [sys.executable, script, *arguments],
            stdout=output,
            stderr=output,
            env=os.environ | {"PYTHONPATH": str(HERE), "TMPDIR": scratch},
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
    began = time.monotonic()
    lines = output_of(script, arguments)
    verdicts = [line for line in lines if line.startswith(("BUG", "HOLDS"))]
    last = (verdicts or lines or [""])[-1]
    outcome = UNCLEAR if not verdicts else SHOWN if last.startswith("BUG") else HIDDEN
    print(f"{script.stem} {outcome} in {time.monotonic() - began:.0f} s: {last[:300]}", flush=True)
    return outcome


def check_known_issues(scripts: list[Path]) -> None:
    page = (HERE.parents[1] / "docs/known-issues.md").read_text()
    listed = set(re.findall(r"scripts/bugs/open/(\w+)\.py", page))
    if unmatched := listed ^ {script.stem for script in scripts}:
        sys.exit(f"docs/known-issues.md and the scripts differ in {sorted(unmatched)}")


def main() -> None:
    parser = argparse.ArgumentParser(
        "open-bugs", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scripts", nargs="*", type=Path, help="default: all of bugs/open")
    parser.add_argument("--binary", type=Path, default=HERE.parents[1] / "target/debug/tidemark")
    parser.add_argument("--control", action="store_true", help="leave out the triggers")
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--jobs", type=int, default=max(1, cores // CORES_PER_SCRIPT))
    args = parser.parse_args()
    scripts = args.scripts or sorted((HERE / "open").glob("*.py"))
    if not args.scripts:
        check_known_issues(scripts)
    arguments = [str(args.binary.resolve()), *(["--control"] if args.control else [])]
    with ThreadPoolExecutor(args.jobs) as pool:
        outcomes = Counter(pool.map(lambda script: judge(script, arguments), scripts))
    print(", ".join(f"{outcomes[outcome]} {outcome}" for outcome in (SHOWN, HIDDEN, UNCLEAR)))
    if args.control:
        sys.exit(outcomes[HIDDEN] != len(scripts))
    sys.exit(outcomes[UNCLEAR] > len(scripts) / 10 or (bool(scripts) and not outcomes[SHOWN]))


if __name__ == "__main__":
    main()
