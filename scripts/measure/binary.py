"""The options that say what is measured, and where."""

import argparse
import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def positive(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive whole number")
    return int(text)


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, help="a build of tidemark (default: build one)")
    parser.add_argument("--cores", type=positive, help="use only this many cores")
    parser.add_argument(
        "--dir",
        type=Path,
        default=ROOT / "target",
        help="a folder on a disk, for data that is deleted after each run (default: target)",
    )


def prepare(options: argparse.Namespace) -> str:
    """Applies the options to this process and its children, and returns the binary's path."""
    binary = options.binary
    if not binary:
        subprocess.run(["cargo", "build", "--release", "--locked"], cwd=ROOT, check=True)
        binary = ROOT / "target/release/tidemark"
    if not os.access(binary, os.X_OK):
        raise SystemExit(f"{binary} is not a program")
    if options.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    options.dir = options.dir.resolve()
    options.dir.mkdir(parents=True, exist_ok=True)
    return str(binary.resolve())
