"""Runs Tidemark and ClickHouse in turn, on the same cores, rows and views, and checks both.

The last line is `ratio R`: Tidemark's median CPU per row, with three replicas, over ClickHouse's,
with one. There is no ratio if any run was wrong or fell behind.
"""

import argparse
import json
import re
import subprocess
import tempfile
import textwrap
from pathlib import Path
from statistics import median

from measure import binary, clickhouse
from measure.cascade import NOT_KEPT, Cascade

# Both sides' CPU is counted for this long after their last row, for merges that are under way.
LINGER_S = 5
# As for Tidemark, a row must be saved this soon after it is due.
SAVE_WITHIN_S = 10


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("compare-clickhouse", description=__doc__)
    number = binary.positive
    parser.add_argument("--runs", type=number, default=3, help="of each engine (default: 3)")
    parser.add_argument("--seconds", type=number, default=60, help="of each run (default: 60)")
    parser.add_argument("--rate", type=number, default=3_000_000, help="rows/s (default: 3000000)")
    parser.add_argument("--producers", type=number, default=480, help="Tidemark's (default: 480)")
    parser.add_argument("--first-seed", type=number, default=1, help="each run takes the next")
    binary.add_options(parser)
    return parser.parse_args()


def halvard_cascade() -> Cascade:
    sql = (binary.ROOT / "crates/bench/halvard/views.sql").read_text()
    views = re.findall(r"CREATE MATERIALIZED VIEW (\w+)", sql)
    cascade = Cascade(views)
    if sorted([*cascade.reads, *" ".join(NOT_KEPT.values()).split()]) != sorted(views):
        raise SystemExit("the cascade does not account for every view of the workload")
    print(f"Both engines keep {len(cascade.reads)} of the {len(views)} views.")
    for reason, names in NOT_KEPT.items():
        print(textwrap.fill(f"ClickHouse cannot keep these, because {reason}: {names}", 100))
    return cascade


def show(run: int, engine: str, cpu_s: float, stored: float | None, note: str) -> None:
    size = f"{stored:.2f}" if stored else "unknown"
    line = f"run {run}  {engine:10}  {cpu_s:.3f} CPU-s per million rows  {size} bytes a row  {note}"
    print(line, flush=True)


def run_tidemark(run: int, bench: list[str], folder: Path) -> tuple[float, int, int]:
    """Returns the CPU-seconds per million rows, the number of rows, and when the load started."""
    file = folder / "report.json"
    flags = ["--writer", "flight", "--no-readers", "--linger", f"{LINGER_S}s"]
    flags += ["--dir", str(folder), "--json", str(file)]
    ended = subprocess.run(bench + flags, capture_output=True, text=True, check=False)
    if ended.returncode != 0:
        raise SystemExit(f"{ended.stderr}{ended.stdout}Tidemark's run {run} was not valid")
    report = json.loads(file.read_text())
    cpu_s = report["cpu_s_per_million_rows"]
    note = f"{report['views_checked']} views right, p99 lag {report['commit_lag_p99_s']:.2f} s"
    show(run, "Tidemark", cpu_s, report["stored_bytes_per_row"], note)
    return cpu_s, report["rows_saved"], report["started_at_us"]


def run_clickhouse(run: int, bench: list[str], folder: Path, cascade: Cascade, rows: int) -> float:
    """Returns the CPU-seconds per million rows."""
    outcome = clickhouse.run(bench, cascade, folder, LINGER_S, shrink=run == 1)
    check = [*bench, "--check", str(folder)]
    checked = subprocess.run(check, capture_output=True, text=True, check=False)
    if checked.returncode != 0 or outcome.rows != rows:
        raise SystemExit(
            f"{checked.stderr}{checked.stdout}"
            f"ClickHouse's run {run} was wrong; it has {outcome.rows} of {rows} rows"
        )
    cpu_s = outcome.cpu_s / rows * 1e6
    note = f"{len(cascade.reads)} views right, worst lag {outcome.worst_delay_s:.2f} s"
    show(run, "ClickHouse", cpu_s, outcome.bytes_per_row, note)
    if smallest := outcome.smallest_bytes_per_row:
        print(
            f"run {run}  ClickHouse  {smallest:.2f} bytes a row with its smallest codecs, untimed"
        )
    if outcome.worst_delay_s > SAVE_WITHIN_S:
        raise SystemExit("ClickHouse fell behind; use a lower --rate")
    return cpu_s


def main() -> None:
    options = parse_options()
    tidemark, cascade = binary.prepare(options), halvard_cascade()
    ours, theirs = [], []
    for run in range(options.first_seed, options.first_seed + options.runs):
        bench = [tidemark, "bench", "--profile", "dense", "--no-changes", "--seed", str(run)]
        bench += ["--views", ",".join(cascade.reads)]
        for flag in ["seconds", "rate", "producers"]:
            bench += [f"--{flag}", str(getattr(options, flag))]
        with tempfile.TemporaryDirectory(dir=options.dir) as folder:
            cpu_s, rows, started_at_us = run_tidemark(run, bench, Path(folder))
        ours.append(cpu_s)
        bench += ["--started-at-us", str(started_at_us)]
        with tempfile.TemporaryDirectory(dir=options.dir) as folder:
            theirs.append(run_clickhouse(run, bench, Path(folder), cascade, rows))
    print(f"medians  Tidemark {median(ours):.3f}  ClickHouse {median(theirs):.3f}")
    print(f"ratio {median(ours) / median(theirs):.2f}")


if __name__ == "__main__":
    main()
