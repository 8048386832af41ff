from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Any

import psycopg
import pytest
from psycopg import errors

from clients.conftest import Connection

EVERY_TYPE = """a boolean, b smallint, c int, d bigint, e real, f float8, g numeric(12,3), h text,
    i varchar(9), j date, k timestamp, l timestamptz, m interval"""
NOON = datetime(2027, 1, 5, 12, 0, 0, 7)
ROW = (
    *(True, -3, 70_000, 2**62, 0.5, 1e-300, Decimal("-12.345"), "Tromsø\t'\\", ""),
    *(date(1066, 10, 14), NOON, NOON.replace(tzinfo=UTC), timedelta(days=2, microseconds=5)),
)
NULLS = (None,) * len(ROW)


def committed(db: Connection, query: str) -> list[Any]:
    db.commit()
    return [row[0] if len(row) == 1 else row for row in db.execute(query)]


def tables(db: Connection) -> list[str]:
    return committed(db, "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1")


@pytest.mark.parametrize("mark", ["%s", "%t", "%b"])
def test_every_type_is_a_parameter_and_a_result(db: Connection, mark: str) -> None:
    db.execute(f"CREATE TABLE t ({EVERY_TYPE})")
    db.cursor().executemany(f"INSERT INTO t VALUES ({', '.join([mark] * len(ROW))})", [ROW, NULLS])
    db.commit()
    cursor = db.cursor(binary=mark == "%b")
    assert cursor.execute("SELECT * FROM t ORDER BY a").fetchall() == [ROW, NULLS]
    for column, value in zip("abcdefghijklm", ROW, strict=True):
        assert cursor.execute(f"SELECT c FROM t WHERE {column} = {mark}", [value]).fetchall()


@pytest.mark.parametrize("form", ["text", "binary"])
def test_copy(db: Connection, form: str) -> None:
    db.execute(f"CREATE TABLE t ({EVERY_TYPE})")
    db.commit()
    types = [column.type_code for column in db.execute("SELECT * FROM t").description or []]
    with db.cursor().copy(f"COPY t FROM STDIN (FORMAT {form})") as copy:
        copy.set_types(types)
        for row in [ROW, NULLS] * 3000:
            copy.write_row(row)
    db.commit()
    with db.cursor().copy(f"COPY (SELECT * FROM t ORDER BY a) TO STDOUT (FORMAT {form})") as copy:
        copy.set_types(types)
        assert list(copy.rows()) == [ROW] * 3000 + [NULLS] * 3000


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_a_list_is_a_parameter(db: Connection, mark: str) -> None:
    db.execute("CREATE TABLE t (id int PRIMARY KEY, word text, cost numeric(5,2))")
    db.execute("""INSERT INTO t VALUES (1, 'a', 1), (2, 'b,"', 2.5), (3, NULL, 3.25)""")
    db.commit()

    def ids(condition: str, *values: Any) -> list[int]:
        query = f"SELECT id FROM t WHERE {condition.replace('?', mark)} ORDER BY 1"
        return [row[0] for row in db.execute(query, values, prepare=True)]

    for wanted in [[1, 3], [2], [1, 2, 3], [3, 1]]:
        assert ids("id = ANY(?)", wanted) == sorted(wanted)
    assert ids("id = ANY(%t)", []) == []
    assert ids("id = ANY('{1, 3, NULL}') AND id <> ALL('{}')") == [1, 3]
    assert ids(r"""word = ANY('{"b,\"",x}'::text[]) OR id > ALL(ARRAY['2']::int[])""") == [2, 3]
    assert db.execute("SELECT count(*) = ANY('{}') FROM t").fetchall() == [(False,)]
    assert ids("id <> ALL(%t)", []) == [1, 2, 3]
    assert ids("id <> ALL(?)", [1, None]) == []
    assert ids("word = ANY(?::text[])", ['b,"', "x"]) == [2]
    assert ids("cost = ANY(?)", [Decimal("1"), Decimal("3.25"), Decimal("2.501")]) == [1, 3]
    assert ids("id = ANY(?) AND id > ? AND word = ANY(?)", [1, 2, 3], 1, ["a", 'b,"']) == [2]


def test_batches_of_updates_and_deletes(db: Connection) -> None:
    db.execute("CREATE TABLE t (id int PRIMARY KEY, n int)")
    cursor = db.cursor()
    cursor.executemany("INSERT INTO t VALUES (%s, 10)", [(key,) for key in range(2000)])
    db.commit()
    cursor.executemany("UPDATE t SET n = n + %s WHERE id = %s", [(1, 0), (2, 1), (3, -1)])
    assert cursor.rowcount == 2
    cursor.executemany("DELETE FROM t WHERE id = %s", [(key,) for key in range(3, 50)])
    assert committed(db, "SELECT n FROM t WHERE id < 50 ORDER BY id") == [11, 12, 10]
    assert committed(db, "SELECT count(*) FROM t") == [1953]


def test_a_named_cursor_reads_in_parts(db: Connection) -> None:
    db.execute("CREATE TABLE t AS SELECT generate_series(1, 20000) AS n")
    db.commit()
    with db.cursor("parts") as cursor:
        cursor.execute("SELECT n FROM t WHERE n > %s ORDER BY n", [10])
        assert [column.name for column in cursor.description or []] == ["n"]
        assert (cursor.fetchone(), cursor.fetchmany(2)) == ((11,), [(12,), (13,)])
        assert [n for (n,) in cursor] == list(range(14, 20001))


def test_a_pipeline_that_fails_saves_nothing(db: Connection) -> None:
    db.execute("CREATE TABLE t (id int NOT NULL)")
    db.commit()
    with db.pipeline():
        cursors = [db.execute("SELECT %s::int + 1", [n]) for n in range(20)]
        db.execute("INSERT INTO t VALUES (%s)", [1])
        db.commit()
    assert [cursor.fetchall() for cursor in cursors] == [[(n + 1,)] for n in range(20)]
    with pytest.raises(errors.NotNullViolation), db.pipeline():
        db.cursor().executemany("INSERT INTO t VALUES (%s)", [(2,), (None,), (3,)])
    assert committed(db, "SELECT id FROM t") == [1]


def test_definitions_wait_for_the_commit(url: str, db: Connection) -> None:
    db.execute("CREATE TABLE t (id int); ALTER TABLE t ADD COLUMN word text")
    db.execute("INSERT INTO t VALUES (1, 'old')")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    with psycopg.connect(url) as other:
        assert tables(other) == []
    assert committed(db, "SELECT * FROM v") == [1]

    replace = "DROP TABLE t CASCADE; CREATE TABLE t (word text); INSERT INTO t VALUES ('new')"
    db.execute(replace)
    db.rollback()
    assert committed(db, "SELECT * FROM t, v") == [(1, "old", 1)]
    db.execute("CREATE TABLE copied AS SELECT word FROM t")
    db.commit()
    db.execute(replace)
    assert committed(db, "SELECT * FROM t, copied") == [("new", "old")]


def test_nested_transactions(db: Connection) -> None:
    with db.transaction():
        db.execute("CREATE TABLE t (id int NOT NULL); INSERT INTO t VALUES (1)")
        with pytest.raises(errors.NotNullViolation), db.transaction():
            db.execute("INSERT INTO t VALUES (2); CREATE TABLE undone (id int)")
            db.execute("INSERT INTO t VALUES (NULL)")
        with db.transaction():
            db.execute("INSERT INTO t VALUES (3)")
    assert committed(db, "SELECT id FROM t ORDER BY 1") == [1, 3]
    assert tables(db) == ["t"]


def test_a_commit_that_is_overtaken_changes_nothing(tidemark: str) -> None:
    with psycopg.connect(tidemark) as db, psycopg.connect(tidemark, autocommit=True) as other:
        other.execute("CREATE TABLE old (id int); INSERT INTO old VALUES (1)")
        db.execute("DROP TABLE old; CREATE TABLE new (id int); INSERT INTO new VALUES (2)")
        other.execute("CREATE TABLE new (id int)")
        with pytest.raises(errors.SerializationFailure):
            db.commit()
        assert committed(db, "SELECT * FROM old UNION ALL SELECT * FROM new") == [1]


def test_definitions_in_a_block_need_the_same_rights(tidemark: str) -> None:
    create = """CREATE TABLE own (id int); INSERT INTO own VALUES (1);
        CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM own"""
    with psycopg.connect(tidemark, autocommit=True) as admin:
        admin.execute("CREATE TABLE secret (id int); CREATE ROLE ann LOGIN PASSWORD 'for a test'")
        with psycopg.connect(tidemark, user="ann", password="for a test") as db:
            with pytest.raises(errors.InsufficientPrivilege), db.transaction():
                db.execute(create)
            with admin.transaction():
                admin.execute("GRANT CREATE ON SCHEMA public TO ann")
            view = "CREATE MATERIALIZED VIEW v AS SELECT * FROM secret"
            for refused in ["DROP TABLE secret", view]:
                with pytest.raises(errors.InsufficientPrivilege):
                    db.execute(refused)
                db.rollback()
            db.execute(create)
            assert committed(db, "SELECT * FROM counted") == [1]
