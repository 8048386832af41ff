"""The cold tier in a real S3 server, and its objects in DuckDB."""

import os
import re
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any
from uuid import UUID

import duckdb
import psycopg
import pytest
from psycopg.types.json import set_json_loads
from pyarrow import fs

from measure import cluster, s3

TABLE = """
    CREATE TABLE readings (ts timestamptz, site int, kw float8, price numeric(8,2), note text)
    WITH (shard_by = 'site', time_column = 'ts', cold_after = '1 second')"""
TOTALS = "SELECT count(*), sum(site), sum(kw), sum(price), max(note), count(DISTINCT ts) FROM "


@pytest.fixture(scope="module")
def store(tmp_path_factory: pytest.TempPathFactory) -> Iterator[s3.Store]:
    with s3.start(tmp_path_factory.mktemp("s3")) as started:
        yield started


class Tiered:
    def __init__(self, nodes: cluster.Cluster, store: s3.Store, prefix: str) -> None:
        self.nodes, self.store, self.prefix, self.gateway = nodes, store, prefix, 0

    def ask(self, sql: str) -> list[tuple[Any, ...]]:
        with psycopg.connect(self.nodes.url(self.gateway), autocommit=True) as db:
            result = db.execute(sql.encode())
            return result.fetchall() if result.description else []

    def write(self, rows: int, divisor: int) -> None:
        self.ask(f"""
            INSERT INTO readings SELECT timestamptz '2020-01-01' + n * interval '1 second', n % 50,
                n::float8 / {divisor}, n % 1000 / 4.0, 'meter ' || n % 7
            FROM generate_series(1, {rows}) n""")

    def urls(self) -> set[str]:
        return {url for (url,) in self.ask("SELECT url FROM system.cold_objects")}

    def download(self, url: str, folder: Path) -> str:
        """DuckDB would fetch its S3 client from the internet."""
        path = folder / Path(url).name
        with self.store.files.open_input_file(url.removeprefix("s3://")) as source:
            path.write_bytes(source.read())
        return str(path)

    def folders(self) -> list[str]:
        entries = self.store.files.get_file_info(fs.FileSelector(f"{s3.BUCKET}/{self.prefix}"))
        return [it.path for it in entries if it.base_name.startswith("cluster-")]

    def await_cold(self, rows: int) -> None:
        eventually(lambda: self.ask("SELECT sum(row_count) FROM system.cold_objects") == [(rows,)])


def eventually(is_true: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while time.monotonic() < deadline:
        with suppress(psycopg.errors.SerializationFailure):
            if is_true():
                return
        time.sleep(0.1)
    pytest.fail("gave up waiting")


@pytest.fixture
def tiered(request: pytest.FixtureRequest, store: s3.Store, tmp_path: Path) -> Iterator[Tiered]:
    program, flags = str(request.config.getoption("--binary")), ["--nodes", "4", "--regions", "1"]
    store.relay.stalled = ()
    store.relay.has_stalled.clear()
    with cluster.start(program, tmp_path / "data", *flags, variables=store.variables()) as nodes:
        started = Tiered(nodes, store, tmp_path.name)
        started.ask(f"ALTER SYSTEM SET cold_store = 's3://{s3.BUCKET}/{started.prefix}'")
        started.ask("ALTER SYSTEM SET epoch_history = '1s'")
        started.ask(TABLE)
        yield started


def test_duckdb_reads_the_listed_objects_as_one_table(tiered: Tiered, tmp_path: Path) -> None:
    """Their doubles have different numbers of digits, which must not give them different types."""
    for rows, divisor, total in (400_000, 1, 400_000), (1000, 1024, 401_000):
        tiered.write(rows, divisor)
        tiered.await_cold(total)
    files = [tiered.download(url, tmp_path) for url in tiered.urls()]
    assert len(files) == 2
    for order in files, files[::-1]:
        theirs = duckdb.execute(TOTALS + "read_parquet(?)", [order]).fetchall()
        assert theirs == tiered.ask(TOTALS + "readings")
    tiered.ask("DROP TABLE readings")
    eventually(lambda: not tiered.store.urls(tiered.prefix))


TAG = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
# Each comes with the values that the next rows have after their `ts` and `site`.
CHANGES = [
    ("ADD a smallint NOT NULL DEFAULT 0, ADD b int, ADD c int", "n, n, 'first', n, 2 * n, 3 * n"),
    ("RENAME kw TO power", "n / 8.0, n, 'renamed', n, 2 * n, 3 * n"),
    ("RENAME b TO t; RENAME c TO b; RENAME t TO c", "n, n, 'swapped', n, 4 * n, 5 * n"),
    ("ALTER b TYPE bigint, ALTER price TYPE numeric(12,4)", "n, n / 16.0, 'wide', n, n, n * 1e10"),
    ("ALTER a TYPE int; ALTER a TYPE float8; ALTER a DROP NOT NULL", "n, NULL, '', nullif(n, 7)"),
    ("DROP note; ADD note text", "n, n, n, n, n, 'again'"),
    ("""ADD "it's ""so" text DEFAULT 'o''clock', ADD day date DEFAULT '2021-02-03'""", "n"),
    (
        f"""ADD "C" int, ADD "_row" int, ALTER day TYPE timestamp,
            ADD doc jsonb, ADD said json DEFAULT '[ 1]', ADD tag uuid DEFAULT '{TAG}',
            ADD ns int[] DEFAULT '{{1,NULL}}', ADD words text[] DEFAULT '{{"a,b","o''c","NULL"}}',
            ADD no_words text[] DEFAULT '{{}}', ADD flags boolean[] DEFAULT '{{t,f}}',
            ADD docs jsonb[] DEFAULT '{{"[1, 2]"}}', ADD days date[] DEFAULT '{{2021-02-03}}',
            ADD tags uuid[] DEFAULT '{{{TAG}}}', ADD noon time DEFAULT '12:00', ADD no_tag uuid""",
        "n,n,n,n,n,'',NULL,NULL,-n,9",
    ),
    ("ADD late boolean DEFAULT true, ADD later real, ADD span interval, ADD free numeric", None),
]


def test_the_manuals_query_gives_duckdb_todays_columns(tiered: Tiered, tmp_path: Path) -> None:
    """Each object is too large to be merged with the next, so all keep the names that they had."""
    manual = (Path(__file__).parents[2] / "docs/cold.md").read_text()
    [recipe] = re.findall(r"```sql\n(SELECT string_agg.*?)```", manual, re.DOTALL)
    total = rows = 3 ** len(CHANGES) * 4
    tiered.write(rows, 4)
    for changes, values in CHANGES:
        tiered.await_cold(total)
        for change in changes.split("; "):
            tiered.ask(f"ALTER TABLE readings {change}")
        if values:
            rows //= 3
            total += rows
            tiered.ask(f"""
                INSERT INTO readings SELECT timestamptz '2021-01-01', {total} + n, {values}
                FROM generate_series(1, {rows}) n""")
    assert len(tiered.urls()) >= len(CHANGES)
    [(query,)] = tiered.ask(recipe)
    query = re.sub(r"s3://[^']+", lambda url: tiered.download(url[0], tmp_path), query)
    theirs = duckdb.execute(query).to_arrow_table()
    assert theirs is not None
    with psycopg.connect(tiered.nodes.url(0)) as db:
        set_json_loads(lambda text: text if isinstance(text, str) else text.decode(), db)
        ours = db.execute("TABLE readings")
        assert theirs.column_names == [column.name for column in ours.description or []][:-2]
        assert Counter(as_stored(list(row.values())) for row in theirs.to_pylist()) == Counter(
            as_stored(list(row[:-2])) for row in ours
        )


def as_stored(value: object) -> object:
    if isinstance(value, list):
        return tuple(map(as_stored, value))
    return value.bytes if isinstance(value, UUID) else value


def test_a_store_that_hangs_holds_up_only_what_needs_it(tiered: Tiered) -> None:
    tiered.ask("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM readings")
    tiered.write(1000, 1)
    tiered.await_cold(1000)
    tiered.store.relay.stalled = s3.METHODS
    with pytest.raises(psycopg.errors.QueryCanceled):
        tiered.ask("SET statement_timeout = '1s'; SELECT sum(kw) FROM readings")
    with ThreadPoolExecutor() as pool:
        view = "CREATE MATERIALIZED VIEW peak AS SELECT max(kw) FROM readings"
        fill = pool.submit(tiered.ask, view)
        eventually(lambda: len(tiered.ask("SELECT name FROM system.views")) == 2)
        for count in range(1, 6):
            tiered.ask("INSERT INTO readings VALUES (now(), 1, 1)")
            tiered.ask("FLUSH")
            assert tiered.ask("TABLE total") == [(1000 + count,)]
            recent = "SELECT count(*) FROM readings WHERE ts > now() - interval '1 day'"
            assert tiered.ask(recent) == [(count,)]
        assert not fill.done()
        tiered.store.relay.stalled = ()
        fill.result()
    assert tiered.ask("TABLE peak") == [(1000,)]
    tiered.await_cold(1005)


def test_an_object_whose_uploader_was_killed_is_collected(tiered: Tiered) -> None:
    eventually(lambda: bool(tiered.folders()))
    tiered.store.relay.stalled = (f"PUT /{tiered.folders()[0]}/table-".encode(),)
    tiered.write(1000, 1)
    assert tiered.store.relay.has_stalled.wait(180)
    orphans = tiered.store.urls(tiered.prefix)
    assert orphans and not tiered.urls()
    [(leader,)] = tiered.ask("SELECT leader_id FROM system.regions")
    os.kill(tiered.nodes.nodes[leader - 1]["pid"], signal.SIGKILL)
    tiered.gateway, tiered.store.relay.stalled = leader, ()
    tiered.await_cold(1000)
    tiered.ask(f"ALTER SYSTEM REMOVE NODE {leader}")
    eventually(lambda: tiered.store.urls(tiered.prefix) == tiered.urls() - orphans)
    assert tiered.ask("SELECT count(*), sum(kw) FROM readings") == [(1000, 500_500)]
