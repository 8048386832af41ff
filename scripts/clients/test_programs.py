import psycopg

from clients import programs


def test_jdbc(shop: str) -> None:
    programs.java("Checks.java", shop)


def test_jdbc_saves_a_named_batch_whole_or_not_at_all(tidemark: str) -> None:
    with psycopg.connect(tidemark, autocommit=True) as db:
        db.execute("CREATE TABLE t (n int)")
        outcomes = programs.java("NamedBatches.java", tidemark).split()
        assert outcomes == ["25P01", "saved", "saved"] * 2 + ["25P01"]
        db.execute("FLUSH")
        assert db.execute("SELECT count(*) FROM t").fetchall() == [(1003,)]


def test_node_postgres(shop: str) -> None:
    programs.node("checks.js", shop)
