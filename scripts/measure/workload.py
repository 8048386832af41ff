"""What `stream` needs to know of a workload."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import pyarrow as pa


class Rows(Protocol):
    def write(self, edge: int, number: int, rows: int, from_s: float, to_s: float) -> pa.Table:
        """One producer's rows between two Unix times."""


@dataclass(frozen=True)
class Workload:
    command: str
    description: str | None
    # The first view is `edge_traffic`, which counts each producer's rows as `requests`.
    sql: Path
    rate: int
    stream: str
    rows: Callable[[int], Rows]
    dimension: str
    dimension_rows: Callable[[], pa.Table]
    # The statement that makes the dimension's nth change.
    change: Callable[[int], str]

    def definitions(self) -> tuple[list[str], dict[str, str]]:
        """The tables' statements, and each view's query by its name."""
        sql = re.sub(r"--.*", "", self.sql.read_text())
        views = re.findall(r"CREATE MATERIALIZED VIEW (\w+) AS\s([^;]*);", sql)
        return re.findall(r"CREATE TABLE[^;]*", sql), dict(views)


def edge_name(number: int) -> str:
    return f"edge-{number:02}"
