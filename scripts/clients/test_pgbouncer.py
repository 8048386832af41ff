"""Named writes through PgBouncer in transaction mode, where clients take turns on a connection."""

import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest
from psycopg import sql

from clients.conftest import Connection

PROGRAM = shutil.which("pgbouncer") or "/usr/sbin/pgbouncer"
PRODUCERS, WRITES = 6, 20


@pytest.fixture
def pool(tidemark: str) -> Iterator[str]:
    """How to reach a pooler. Its databases `one` and `three` have so many connections."""
    with psycopg.connect(tidemark) as db:
        db.execute("CREATE TABLE readings (name text)")
    node = urlsplit(tidemark)
    server = f"host={node.hostname} port={node.port} user={node.username} password={node.password}"
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (config := folder / "pgbouncer.ini").write_text(
            f"[databases]\none = {server} pool_size=1\nthree = {server} pool_size=3\n"
            f"[pgbouncer]\npool_mode = transaction\nauth_type = any\nunix_socket_dir = {folder}\n"
        )
        # It refuses to run as root.
        user = "nobody" if os.getuid() == 0 else None
        if user:
            shutil.chown(folder, user)
        with subprocess.Popen([PROGRAM, "--quiet", config], user=user) as pooler:
            try:
                while pooler.poll() is None and not (folder / ".s.PGSQL.6432").exists():
                    time.sleep(0.05)
                yield f"host={folder} port=6432 user={node.username}"
            finally:
                pooler.kill()


def connect(pool: str, database: str) -> Connection:
    return psycopg.connect(pool, dbname=database, autocommit=True, prepare_threshold=None)


def saved(pool: str) -> list[str]:
    with connect(pool, "three") as db:
        db.execute("FLUSH")
        return sorted(name for (name,) in db.execute("SELECT name FROM readings"))


def test_a_name_in_its_writes_transaction_is_saved_once(pool: str) -> None:
    def produce(producer: int) -> list[str]:
        names = [f"p{producer}:{number}" for number in range(WRITES)]
        with connect(pool, "three") as db:
            for name in names:
                naming = sql.SQL("SET LOCAL write_id = {}").format(name)
                write = sql.SQL("INSERT INTO readings VALUES ({})").format(name)
                with db.transaction():
                    db.execute(naming)
                    db.execute(write)
                db.execute(sql.SQL("; ").join([naming, write]))
        return names

    with ThreadPoolExecutor(PRODUCERS) as threads:
        sent = [name for names in threads.map(produce, range(PRODUCERS)) for name in names]
    assert saved(pool) == sorted(sent)


def test_a_name_that_is_set_apart_is_refused_and_reaches_no_write(pool: str) -> None:
    with connect(pool, "one") as a, connect(pool, "one") as b:
        a.execute("SET write_id = 'a:1'; INSERT INTO readings VALUES ('a')")
        with pytest.raises(psycopg.errors.NoActiveSqlTransaction):
            a.execute("SET write_id = 'a:1'")
        b.execute("INSERT INTO readings VALUES ('b')")
    assert saved(pool) == ["a", "b"]


def test_a_block_leaves_no_name_for_the_next_client(pool: str) -> None:
    with connect(pool, "one") as a, connect(pool, "one") as b:
        with a.transaction():
            a.execute("SET write_id = 'a:1'")
        assert b.execute("SHOW write_id").fetchall() == [("",)]


@pytest.mark.parametrize("size", ["one", "three"])
@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_loads_share_a_pool(
    pool: str, size: str, key: str, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    with connect(pool, "three") as db:
        db.execute(f"DROP TABLE readings; CREATE TABLE readings (name text {key})".encode())
    names = [f"{number:02}" for number in range(WRITES)]
    for name in names:
        (tmp_path / name).write_text(f"name\n{name}\n")
    command = [request.config.getoption("--binary"), "load", "--connect", f"{pool} dbname={size}"]
    loads = [
        subprocess.Popen([*command, "readings", *files], cwd=tmp_path)
        for files in (names, names[::-1])
    ]
    assert [load.wait() for load in loads] == [0, 0]
    assert saved(pool) == names
