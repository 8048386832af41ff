from collections.abc import Iterator
from decimal import Decimal
from typing import Literal

import pandas as pd
import pytest
import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

FRAME = pd.DataFrame(
    {
        "id": [1, 2, 3],
        "Shop name": ["Tromsø", None, "it's"],
        "price": [1.5, None, 3.25],
        "open": [True, False, True],
        "at": pd.to_datetime(["2027-01-05 12:00", "NaT", "2027-01-06 00:00"], utc=True),
    }
)


@pytest.fixture(params=["psycopg", "psycopg2"])
def engine(request: pytest.FixtureRequest, url: str) -> Iterator[sa.Engine]:
    made = sa.create_engine(url.replace("://", f"+{request.param}://"), pool_pre_ping=True)
    yield made
    made.dispose()


@pytest.mark.parametrize("method", [None, "multi"])
def test_a_frame_goes_there_and_back(engine: sa.Engine, method: Literal["multi"] | None) -> None:
    FRAME.to_sql("t", engine, method=method)
    with pytest.raises(ValueError, match="already exists"):
        FRAME.to_sql("t", engine)
    FRAME[:1].to_sql("t", engine, if_exists="replace", index=False, method=method)
    FRAME[1:].to_sql("t", engine, if_exists="append", index=False, method=method)
    whole = pd.read_sql("t", engine).sort_values("id", ignore_index=True)
    pd.testing.assert_frame_equal(whole, FRAME, check_dtype=False)
    query = sa.text("SELECT id FROM t WHERE price > :least")
    assert list(pd.read_sql(query, engine, params={"least": 2}).id) == [3]


def test_a_replacement_that_fails_leaves_the_old_table(engine: sa.Engine) -> None:
    FRAME.to_sql("t", engine)
    large = pd.DataFrame({"id": [1, 100_000]})
    with pytest.raises(Exception, match="out of range"):
        large.to_sql("t", engine, if_exists="replace", dtype={"id": sa.SmallInteger()})
    assert len(pd.read_sql("t", engine)) == len(FRAME)


def test_a_result_is_streamed(engine: sa.Engine) -> None:
    FRAME.to_sql("t", engine)
    with engine.connect().execution_options(stream_results=True) as db:
        parts = pd.read_sql("SELECT id FROM t ORDER BY id", db, chunksize=2)
        assert [list(part.id) for part in parts] == [[1, 2], [3]]


def test_reflection(shop: str, engine: sa.Engine) -> None:
    inspector, metadata = sa.inspect(engine), sa.MetaData()
    assert sorted(inspector.get_table_names()) == ["Shops", "sales"]
    assert inspector.get_materialized_view_names() == ["takings"]
    assert "count(*)" in inspector.get_view_definition("takings")
    assert inspector.get_schema_names() == ["information_schema", "public"]
    assert inspector.get_pk_constraint("Shops")["constrained_columns"] == ["id", "land"]
    assert inspector.get_pk_constraint("sales")["constrained_columns"] == []
    metadata.reflect(engine, views=True)
    columns = [(it.name, repr(it.type), it.nullable) for it in metadata.tables["sales"].columns]
    assert columns == [
        ("at", "TIMESTAMP(timezone=True)", False),
        ("shop", "INTEGER()", True),
        ("price", "NUMERIC(precision=8, scale=2)", True),
    ]
    takings = metadata.tables["takings"]
    with engine.connect() as db:
        assert db.scalars(sa.select(takings.c.n).where(takings.c.shop.in_([1]))).all() == [2]


class Base(orm.DeclarativeBase):
    pass


class Item(Base):
    __tablename__ = "items"
    name: orm.Mapped[str] = orm.mapped_column(primary_key=True)
    price: orm.Mapped[Decimal] = orm.mapped_column(sa.Numeric(6, 2))


def test_mapped_objects(engine: sa.Engine) -> None:
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session:
        session.add_all(Item(name=name, price=Decimal(2)) for name in "abc")
        session.commit()
        first, *others = session.scalars(sa.select(Item).order_by(Item.name))
        session.delete(first)
        for item in others:
            item.price += Decimal("0.25")
        session.commit()
        assert session.scalar(sa.select(sa.func.sum(Item.price))) == Decimal("4.5")
        insert = postgresql.insert(Item).values(name="b", price=1)
        session.execute(insert.on_conflict_do_update(index_elements=["name"], set_=insert.excluded))
        session.commit()
        assert session.scalar(sa.select(sa.func.sum(Item.price))) == Decimal("3.25")
    Base.metadata.drop_all(engine)
    assert not sa.inspect(engine).has_table("items")
