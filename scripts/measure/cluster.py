"""A local cluster of any build of Tidemark, reached as a user would."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow as pa
from adbc_driver_flightsql import dbapi

HEADER = "adbc.flight.sql.rpc.call_header."


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.nodes = json.loads((folder / "cluster.json").read_text())["nodes"]

    def url(self, number: int) -> str:
        return str(self.nodes[number % len(self.nodes)]["sql"])

    @contextmanager
    def cursor(self, number: int) -> Iterator[dbapi.Cursor]:
        """A connection of its own. Consecutive numbers go to different nodes."""
        node = self.nodes[number % len(self.nodes)]
        login = {"username": "tidemark", "password": urlsplit(node["sql"]).password or "none"}
        with (
            dbapi.connect(node["flight"], db_kwargs=login, autocommit=True) as connection,
            connection.cursor() as cursor,
        ):
            yield cursor

    def cpu_s(self) -> float:
        """Of all nodes so far."""
        return cpu_s([node["pid"] for node in self.nodes])


def cpu_s(pids: list[int]) -> float:
    stats = (Path(f"/proc/{pid}/stat").read_text() for pid in pids)
    # User and system time are the 12th and 13th fields after the name.
    ticks = sum(int(field) for stat in stats for field in stat.rsplit(")")[-1].split()[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


@contextmanager
def start(
    binary: str, folder: Path, *arguments: str, variables: dict[str, str] | None = None
) -> Iterator[Cluster]:
    command = [binary, "up", "--port", "0", "--dir", str(folder), *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=variables) as up:
        try:
            if not any(line.startswith("ready ") for line in up.stdout or []):
                raise SystemExit("the cluster did not start")
            yield Cluster(folder)
        finally:
            up.terminate()


def ingest(cursor: dbapi.Cursor, table: str, rows: pa.Table, name: str = "") -> None:
    """Appends rows in one call, which counts them and may name them."""
    with cursor.connection.cursor() as own:
        headers = {"rows": str(len(rows))} | ({"write_id": name} if name else {})
        own.adbc_statement.set_options(**{HEADER + key: it for key, it in headers.items()})
        own.adbc_ingest(table, rows, mode="append")
