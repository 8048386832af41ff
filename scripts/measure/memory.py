"""Gives a cluster work that is far too large for its memory, and prints what each case does to it.

Each case gets three fresh nodes, each in a cgroup that is limited to its --memory. Where
no cgroup can be made, a node is killed when its resident memory passes that. The table has the
fullest node's peak resident memory, and the worst freshness of an unrelated view. The command fails
if a node dies, an answer is wrong, a peak passes the limit, or that view is over 3 s behind.
"""

import argparse
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import psycopg

from measure import binary
from measure.limited import CaseError, Limited, cgroup
from measure.memory_cases import CASES

MAX_STALL_S = 3


def has_cgroups() -> bool:
    try:
        with cgroup("probe", 256):
            return True
    except OSError as error:
        print(f"No cgroup can be made ({error}), so resident memory is the limit.\n")
        return False


def run(options: argparse.Namespace, name: str, scale: float | None) -> bool:
    """Prints a row. Without a scale it runs the small version, and does not judge the stall."""
    case = CASES[name]
    cap_mib, size = (case.cap_mib, round(case.size * scale)) if scale else (256, case.small_size)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(TemporaryDirectory(dir=options.dir)))
        groups = [
            stack.enter_context(cgroup(f"{name}-{scale}-{node}", cap_mib))
            if options.has_cgroups
            else None
            for node in range(3)
        ]
        nodes, started = Limited(options.program, folder, cap_mib, groups), time.time()
        stack.callback(nodes.stop)
        try:
            nodes.start()
            if options.short_history:
                nodes.sql("ALTER SYSTEM SET epoch_history = '5s'")
            try:
                outcome, is_sound = case.run(nodes, size), True
            finally:
                nodes.check_alive()
        except (CaseError, psycopg.Error) as error:
            outcome, is_sound = f"FAILED: {str(error).splitlines()[0][:160]}", False
        peak_mib, stall_s, took_s = nodes.peak_mib(), nodes.note_stall(), time.time() - started
    figures = f"{size:,} | {cap_mib} | {peak_mib} | {stall_s:.1f} | {took_s:.0f}"
    print(f"| {name} | {figures} | {os.getloadavg()[0]:.0f} | {outcome} |", flush=True)
    return is_sound and peak_mib <= cap_mib and (not scale or stall_s <= MAX_STALL_S)


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/memory-cap", description=__doc__)
    binary.add_options(parser)
    parser.add_argument(
        "--scale", type=float, action="append", help="multiplies sizes (default: 1, then 10)"
    )
    parser.add_argument("--small", action="store_true", help="quick versions, with no time judged")
    parser.add_argument(
        "--short-history", action="store_true", help="keep epochs for 5 s, which needs less disk"
    )
    parser.add_argument("--jobs", type=binary.positive, default=1, help="cases at once")
    parser.add_argument("names", nargs="*", metavar="CASE", help=", ".join(CASES))
    options = parser.parse_args()
    if unknown := set(options.names) - set(CASES):
        parser.error(f"no such case: {', '.join(unknown)}")
    options.program, options.has_cgroups = binary.prepare(options), has_cgroups()
    print("| case | size | `--memory`, MiB | peak, MiB | stall, s | took, s | load | outcome |")
    print("|---|---|---|---|---|---|---|---|")
    runs, free_gb = [], shutil.disk_usage(options.dir).free / 1e9
    for scale in [None] if options.small else options.scale or [1, 10]:
        for name in options.names or CASES:
            disk_gb = CASES[name].disk_gb * (scale or 0) / (2 if options.short_history else 1)
            if disk_gb * options.jobs > free_gb / 2:
                print(f"| {name} | {scale:g} times | | | | | | skipped: it needs {disk_gb:g} GB |")
            else:
                runs.append((name, scale))
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(lambda each: run(options, *each), runs))
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
