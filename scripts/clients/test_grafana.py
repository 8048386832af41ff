"""Queries with the constructs of those that Grafana's PostgreSQL source sends: its query builder's
look-ups, and what its macros expand to. Grafana itself is not run."""

from typing import Any

import psycopg
import pytest

PATH = "string_to_array(current_setting('search_path'), ',')"
IS_ON_PATH = f"""quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(path[n]) = '"$user"' THEN user ELSE trim(path[n]) END
    FROM generate_series(array_lower({PATH}, 1), array_upper({PATH}, 1)) AS n, {PATH} path)"""
IN_RANGE = "at BETWEEN '2027-01-05T11:59:59.123456789Z' AND '2027-01-05T12:10:00Z'"
NOON = 1_799_150_400


def rows(url: str, query: str) -> list[Any]:
    with psycopg.connect(url) as db:
        return db.execute(query).fetchall()


def test_the_server_is_recognized(url: str) -> None:
    assert rows(url, "SELECT current_setting('server_version_num')::int / 100 >= 1500") == [(True,)]
    assert rows(url, "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'") == []
    assert ("public",) in rows(url, "SELECT schema_name FROM information_schema.schemata")


def test_tables_are_listed(shop: str) -> None:
    query = f"""SELECT CASE WHEN {IS_ON_PATH} THEN quote_ident(table_name)
            ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS name
        FROM information_schema.tables
        WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
            AND table_name <> 'takings'
        ORDER BY CASE WHEN {IS_ON_PATH} THEN 0 ELSE 1 END, 1"""
    assert rows(shop, query) == [('"Shops"',), ("sales",)]


@pytest.mark.parametrize(
    ("table", "last"),
    [
        ("sales", ("price", "numeric")),
        ("public.sales", ("price", "numeric")),
        ('"Shops"', ('"order"', "text")),
    ],
)
def test_columns_are_listed(shop: str, table: str, last: tuple[str, str]) -> None:
    parts = f"parse_ident('{table}')"
    query = f"""SELECT quote_ident(column_name), data_type FROM information_schema.columns
        WHERE CASE WHEN array_length({parts}, 1) = 2
            THEN quote_ident(table_schema) = ({parts})[1] AND quote_ident(table_name) = ({parts})[2]
            ELSE quote_ident(table_name) = '{table}' AND {IS_ON_PATH} END
        ORDER BY ordinal_position"""
    assert rows(shop, query)[2:] == [last]


@pytest.mark.parametrize(
    ("seconds", "expected"),
    [
        ("300", [(NOON, 6.5), (NOON + 300, 10)]),
        ("0.2", [(NOON + 10, 2.5), (NOON + 299, 4), (NOON + 300, 10)]),
        ("2.592e+06", [(NOON - NOON % 2_592_000, 16.5)]),
    ],
)
def test_time_buckets(shop: str, seconds: str, expected: list[Any]) -> None:
    bucket = f"floor(extract(epoch from at)/{seconds})*{seconds}"
    query = (
        f'SELECT {bucket} AS "time", sum(price) FROM sales WHERE {IN_RANGE} GROUP BY 1 ORDER BY 1'
    )
    assert rows(shop, query) == expected
