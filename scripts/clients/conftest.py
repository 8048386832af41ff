"""A test that takes `url` or `db` runs twice. Passing on PostgreSQL shows that it asks no more, and
expects nothing else, than PostgreSQL gives."""

import os
from collections.abc import Iterator
from typing import Any

import psycopg
import pytest
from psycopg import sql

from measure import binary, cluster

Connection = psycopg.Connection[tuple[Any, ...]]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--binary", default=binary.ROOT / "target/debug/tidemark")


@pytest.fixture(scope="session")
def nodes(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[cluster.Cluster]:
    program = str(request.config.getoption("--binary"))
    with cluster.start(program, tmp_path_factory.mktemp("cluster")) as started:
        yield started


def emptied(url: str) -> str:
    with psycopg.connect(url, autocommit=True) as db:
        tables = db.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
        for (table,) in tables.fetchall():
            db.execute(sql.SQL("DROP TABLE {} CASCADE").format(sql.Identifier(table)))
    return url


@pytest.fixture
def tidemark(nodes: cluster.Cluster) -> str:
    return emptied(nodes.url(0))


@pytest.fixture(params=["tidemark", "postgres"])
def url(request: pytest.FixtureRequest) -> str:
    if request.param == "postgres":
        return emptied(os.environ["TIDEMARK_POSTGRES"])
    return str(request.getfixturevalue("tidemark"))


@pytest.fixture
def db(url: str) -> Iterator[Connection]:
    """A connection with psycopg's defaults, so that every statement is in a transaction block."""
    with psycopg.connect(url) as connection:
        yield connection


@pytest.fixture
def shop(url: str) -> str:
    """The URL of a database with a stream, a keyed table and a view."""
    with psycopg.connect(url) as db:
        db.execute("""
            CREATE TABLE sales (at timestamptz NOT NULL, shop int, price numeric(8,2));
            CREATE TABLE "Shops" (land varchar(2), id int, "order" text, PRIMARY KEY (id, land));
            INSERT INTO sales VALUES ('2027-01-05 12:00:10Z', 1, 2.5),
                ('2027-01-05 12:04:59Z', 1, 4), ('2027-01-05 12:05:00Z', 2, 10);
            CREATE MATERIALIZED VIEW takings AS SELECT shop, count(*) AS n FROM sales GROUP BY 1
        """)
        db.commit()
        # Other connections see a stream's rows only from the next epoch on.
        db.execute("REFRESH MATERIALIZED VIEW takings")
    return url
