"""Runs the steps of a table side by side, as far as the machine's cores allow.

Each line of standard input is `name cores after command`. `cores` is how many the step keeps busy,
and `after` lists the steps that must pass first, with commas, or is `-`. An earlier line has the
first claim on free cores, so the longest steps belong at the top.
"""

import argparse
import os
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

FAILURE_LINES = 60


@dataclass
class Step:
    name: str
    cores: int
    after: set[str]
    command: str
    began: float = 0


def read_table(text: str) -> dict[str, Step]:
    rows = [line.split(None, 3) for line in text.splitlines() if line and line[0] != "#"]
    return {
        name: Step(name, int(cores), set(after.split(",")) - {"-"}, command)
        for name, cores, after, command in rows
    }


def with_earlier(names: set[str], table: dict[str, Step]) -> set[str]:
    return names.union(*(with_earlier(table[name].after, table) for name in names))


class Queue:
    def __init__(self, steps: list[Step], logs: Path) -> None:
        self.waiting, self.logs = steps, logs
        self.running: dict[int, tuple[Step, subprocess.Popen[bytes]]] = {}
        self.passed: set[str] = set()
        self.failed: list[str] = []
        self.began = time.monotonic()

    def start_what_fits(self) -> None:
        """A step that needs more than all the cores runs alone. None passes one that is ready."""
        cores = len(os.sched_getaffinity(0))
        for step in [it for it in self.waiting if it.after <= self.passed]:
            taken = sum(other.cores for other, _ in self.running.values())
            if self.running and taken + step.cores > cores:
                return
            self.waiting.remove(step)
            step.began = time.monotonic()
            with (self.logs / f"{step.name}.log").open("w") as log:
                argv = ["bash", "-euo", "pipefail", "-c", step.command]
                process = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.running[process.pid] = step, process

    def finish_one(self) -> None:
        pid, status, usage = os.wait4(-1, 0)
        if pid not in self.running:
            return
        step, process = self.running.pop(pid)
        process.returncode, now = status, time.monotonic()
        if status == 0:
            self.passed.add(step.name)
        else:
            self.failed.append(step.name)
        print(self.log_of(step.name), end="")
        print(
            f"== {step.name} {'FAILED' if status else 'passed'} in {now - step.began:.0f} s and "
            f"{usage.ru_utime + usage.ru_stime:.0f} CPU-seconds, at {now - self.began:.0f} s",
            flush=True,
        )

    def log_of(self, name: str) -> str:
        return (self.logs / f"{name}.log").read_text(errors="replace")

    def run(self) -> None:
        self.start_what_fits()
        while self.running:
            self.finish_one()
            self.start_what_fits()
        for name in self.failed:
            print(*self.log_of(name).splitlines()[-FAILURE_LINES:], f"== {name} FAILED", sep="\n")
        for step in self.waiting:
            print(f"== {step.name} did not run")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, help="the folder for each step's output")
    parser.add_argument("names", nargs="*", help="only these steps, and those that they need")
    args = parser.parse_args()
    table = read_table(sys.stdin.read())
    if unknown := set(args.names) - set(table):
        parser.error(f"{', '.join(unknown)} is not among {', '.join(table)}")
    wanted = with_earlier(set(args.names or table), table)
    queue = Queue([step for step in table.values() if step.name in wanted], args.logs)
    queue.run()
    sys.exit(queue.passed != wanted)


if __name__ == "__main__":
    main()
