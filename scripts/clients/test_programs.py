import psycopg

from clients import programs


def test_jdbc(shop: str) -> None:
    programs.java("Checks.java", shop)


def test_jdbc_saves_a_named_batch_whole_or_not_at_all(tidemark: str) -> None:
    with psycopg.connect(tidemark, autocommit=True) as db:
        db.execute("CREATE TABLE t (n int)")
        outcomes = programs.java("NamedBatches.java", tidemark).split()
        assert outcomes == ["saved", "25P01", "saved"] * 2 + ["25P01", "saved", "saved", "25P01"]
        # Other drivers keep a batch in one transaction.
        db.execute("SET write_id = 'python:1'")
        db.cursor().executemany("INSERT INTO t VALUES (%s)", [(n,) for n in range(300)])
        db.execute("FLUSH")
        assert db.execute("SELECT count(*) FROM t").fetchall() == [(1553,)]


def test_node_postgres(shop: str) -> None:
    programs.node("checks.js", shop)
