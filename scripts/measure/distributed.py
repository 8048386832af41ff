"""datafusion-distributed, as worker processes and a coordinator on this machine."""

import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import IO, cast

import pyarrow as pa

from measure.binary import ROOT

SOURCE, TARGET = ROOT / "scripts/datafusion-distributed", ROOT / "target/rival"
PROGRAM = TARGET / "release/datafusion-distributed-rival"


def build() -> None:
    command = ["cargo", "build", "--release", "--locked", f"--target-dir={TARGET}"]
    subprocess.run(command, cwd=SOURCE, check=True)


@contextmanager
def start(
    files: dict[str, Path], workers: int, partitions: int
) -> Iterator[Callable[[str], pa.Table]]:
    """Each of a query's tasks runs in that many `partitions`."""
    settings = {
        "DATAFUSION_SQL_PARSER_PARSE_FLOAT_AS_DECIMAL": "true",
        "DATAFUSION_EXECUTION_TARGET_PARTITIONS": str(partitions),
    }
    with ExitStack() as stack:

        def spawn(*arguments: str) -> tuple[IO[bytes], IO[bytes]]:
            pipe, environment = subprocess.PIPE, os.environ | settings
            child = subprocess.Popen(
                [PROGRAM, *arguments], stdin=pipe, stdout=pipe, env=environment
            )
            stack.enter_context(child)
            stack.callback(child.kill)
            return cast(tuple[IO[bytes], IO[bytes]], (child.stdin, child.stdout))

        statements, answers = spawn(
            *(spawn()[1].readline().decode().strip() for _ in range(workers))
        )

        def run(sql: str) -> pa.Table:
            statements.write(" ".join(sql.splitlines()).encode() + b"\n")
            statements.flush()
            return pa.ipc.open_stream(answers).read_all()

        for table, path in files.items():
            run(f"CREATE EXTERNAL TABLE {table} STORED AS PARQUET LOCATION '{path}'")
        yield run
