"""asyncpg, which sends statements of its own before a list, and to reset a pool's connection."""

import asyncio
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import asyncpg
import pytest

PAIRS: dict[str, tuple[object, object]] = {
    "boolean": (True, False),
    "smallint": (1, 2),
    "int": (1, 2),
    "bigint": (1 << 40, 2),
    "real": (1.5, 2.5),
    "float8": (0.1, 0.2),
    "numeric(8,2)": (Decimal("1.25"), Decimal(2)),
    "text": ("a", "b"),
    "varchar(3)": ("a", "b"),
    "date": (date(2027, 1, 1), date(2027, 1, 2)),
    "timestamptz": (datetime(2027, 1, 1, tzinfo=UTC), datetime(2027, 1, 2, tzinfo=UTC)),
    "interval": (timedelta(hours=1), timedelta(days=2)),
}


@pytest.mark.parametrize("of", PAIRS)
def test_a_list_is_sent_as_a_parameter(url: str, of: str) -> None:
    first, second = PAIRS[of]
    lists: list[list[object]] = [[first], [second, None, first], []]

    async def ask() -> list[list[int]]:
        db = await asyncpg.connect(url)
        try:
            await db.execute(f"CREATE TABLE t (id int PRIMARY KEY, v {of})")
            await db.execute("INSERT INTO t VALUES (1, $1), (2, $2)", first, second)
            query = "SELECT id FROM t WHERE v = ANY($1) ORDER BY id"
            async with db.transaction():
                return [[row["id"] for row in await db.fetch(query, it)] for it in lists]
        finally:
            await db.close()

    assert asyncio.run(ask()) == [[1], [1, 2], []]


def test_a_pool_resets_the_connections_that_it_takes_back(url: str) -> None:
    async def ask() -> list[object]:
        async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
            await pool.execute("CREATE TABLE t (id int PRIMARY KEY)")
            await pool.execute("INSERT INTO t VALUES ($1)", 7)
            await pool.execute("SET application_name = 'earlier'")
            return [await pool.fetchval(it) for it in ("TABLE t", "SHOW application_name")]

    assert asyncio.run(ask()) == [7, ""]
