import re
import time
from base64 import b64encode
from collections.abc import Iterator
from datetime import UTC, datetime
from decimal import Decimal
from urllib.parse import urlsplit

import pandas as pd
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi

from measure.cluster import Cluster

TABLE = pa.table(
    {
        "id": pa.array([1, 2], pa.int64()),
        "word": ["Tromsø", None],
        "price": pa.array([Decimal("1.50"), None], pa.decimal128(8, 2)),
        "at": pa.array([datetime(2027, 1, 5, tzinfo=UTC), None], pa.timestamp("us", "+00:00")),
    }
)


@pytest.fixture
def cursor(nodes: Cluster, tidemark: str) -> Iterator[dbapi.Cursor]:
    with nodes.cursor(0) as opened:
        yield opened


def rows(cursor: dbapi.Cursor, query: str) -> list[tuple[object, ...]]:
    cursor.execute(query)
    return cursor.fetchall()


def test_ingest_and_queries(cursor: dbapi.Cursor) -> None:
    assert cursor.adbc_ingest("t", TABLE) == 2
    cursor.execute("SELECT * FROM t ORDER BY id")
    assert cursor.fetch_arrow_table().to_pylist() == TABLE.to_pylist()
    cursor.adbc_ingest("t", TABLE.select(["word", "id"]), mode="append")
    cursor.executemany("INSERT INTO t (id, word) VALUES ($1, $2)", [(3, "a"), (3, "b")])
    cursor.execute("SELECT count(*) FROM t WHERE id >= $1", (2,))
    assert cursor.fetchall() == [(4,)]
    with pytest.raises(dbapi.Error, match="42703"):
        cursor.execute("SELECT missing FROM t")


def test_ingest_replaces_a_table_only_if_it_succeeds(cursor: dbapi.Cursor) -> None:
    cursor.adbc_ingest("t", TABLE, mode="replace")
    with pytest.raises(dbapi.Error):
        cursor.adbc_ingest("t", pa.table({"word": ["a\0"]}), mode="replace")
    assert rows(cursor, "SELECT count(*) FROM t") == [(2,)]
    cursor.adbc_ingest("t", pa.table({"n": [7]}), mode="replace")
    assert rows(cursor, "SELECT * FROM t") == [(7,)]


def test_metadata(cursor: dbapi.Cursor) -> None:
    cursor.adbc_ingest("t", TABLE)
    cursor.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
    db = cursor.connection
    assert db.adbc_get_info()["vendor_name"] == "Tidemark"
    assert db.adbc_get_table_schema("t").names == TABLE.column_names
    assert db.adbc_get_table_types() == ["TABLE", "VIEW"]
    [catalog] = db.adbc_get_objects(table_name_filter="v").read_all().to_pylist()
    [view] = catalog["catalog_db_schemas"][0]["db_schema_tables"]
    assert (view["table_type"], view["table_columns"][0]["column_name"]) == ("VIEW", "n")


def test_pandas(cursor: dbapi.Cursor) -> None:
    frame = pd.DataFrame({"id": [1, 2], "word": ["a", "b"]})
    for if_exists in ("fail", "replace", "append"):
        frame.to_sql("t", cursor.connection, if_exists=if_exists, index=False)  # type: ignore[arg-type]
    assert sorted(pd.read_sql("t", cursor.connection).word) == ["a", "a", "b", "b"]  # type: ignore[call-overload]


def test_the_default_is_a_transaction(cursor: dbapi.Cursor) -> None:
    cursor.adbc_ingest("t", TABLE)
    with cursor.connection.adbc_clone() as db, db.cursor() as writer:
        for end, count in [(db.rollback, 2), (db.commit, 5), (db.rollback, 5)]:
            writer.execute("INSERT INTO t (id) VALUES ($1)", (3,))
            writer.adbc_ingest("t", TABLE, mode="append")
            end()
            assert rows(cursor, "FLUSH; SELECT count(*) FROM t") == [(count,)]


def test_a_failed_commit_leaves_no_write_outside_a_transaction(cursor: dbapi.Cursor) -> None:
    cursor.execute("CREATE TABLE k (id int PRIMARY KEY, n int); INSERT INTO k VALUES (1, 0)")
    with cursor.connection.adbc_clone() as db, db.cursor() as writer:
        add = "UPDATE k SET n = n + $1"
        writer.execute(add, (10,))
        cursor.execute("UPDATE k SET n = 1")
        with pytest.raises(dbapi.Error, match="40001"):
            db.commit()
        with pytest.raises(dbapi.Error, match="25P02"):
            writer.execute(add, (10,))
        with pytest.raises(dbapi.Error):
            writer.adbc_ingest("k", pa.table({"id": [2]}), mode="append")
    assert rows(cursor, "SELECT * FROM k") == [(1, 1)]


def test_a_transaction_without_a_handshake_ends_with_its_socket(
    nodes: Cluster, cursor: dbapi.Cursor
) -> None:
    cursor.adbc_ingest("t", TABLE)
    basic = b64encode(f"tidemark:{urlsplit(nodes.url(0)).password}".encode()).decode()
    login = {"adbc.flight.sql.authorization_header": f"Basic {basic}"}
    with dbapi.connect(nodes.nodes[0]["flight"], db_kwargs=login) as db:
        writer = db.cursor()
        [(pid,)] = rows(writer, "SELECT pg_backend_pid()")
        writer.adbc_ingest("t", TABLE, mode="append")
        rows(cursor, f"SELECT pg_terminate_backend({pid})")
        said, deadline = "", time.monotonic() + 120
        while not re.search("28000|25P01", said):
            assert time.monotonic() < deadline, said
            with pytest.raises(dbapi.Error) as refusal, db.cursor() as asker:
                asker.executescript("SELECT 1")
            said = str(refusal.value)
        with pytest.raises(dbapi.Error):
            writer.adbc_ingest("t", TABLE, mode="append")
        writer.close()
    assert rows(cursor, "FLUSH; SELECT count(*) FROM t") == [(2,)]
