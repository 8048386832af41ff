import re
import subprocess
from pathlib import Path

import pytest


def psql(url: str, *commands: str) -> list[str]:
    arguments = [part for command in commands for part in ("-c", command)]
    done = subprocess.run(
        ["psql", "-XA", "-v", "ON_ERROR_STOP=1", url, *arguments],
        capture_output=True,
        text=True,
        check=False,
    )
    assert done.returncode == 0 and "ERROR" not in done.stderr, done.stderr
    return done.stdout.splitlines()


@pytest.mark.parametrize(
    ("command", "starts"),
    [
        (r"\dt", ["public|Shops|table|", "public|sales|table|", "(2 rows)"]),
        (r"\dt+ sa*", ["public|sales|table|", "(1 row)"]),
        (r"\dm", ["public|takings|materialized view|", "(1 row)"]),
        (r"\d", ["public|takings|materialized view|", "(3 rows)"]),
        (r"\di", ["public|Shops_pkey|index|"]),
        (r"\d sales", ["at|timestamp with time zone||not null|", "price|numeric(8,2)|||"]),
        (r'\d "Shops"', ['    "Shops_pkey" PRIMARY KEY, btree (id, land)']),
        (r"\d+ takings", ["n|bigint|", "View definition:"]),
        (r"\dn", ["public|", "(1 row)"]),
        (r"\df", ["(0 rows)"]),
        (r"\dT", ["(0 rows)"]),
        (r"\dx", ["List of installed extensions"]),
        (r"\l", ["List of databases"]),
    ],
)
def test_describing(shop: str, command: str, starts: list[str]) -> None:
    lines = psql(shop, command)
    assert all(any(line.startswith(start) for line in lines) for start in starts), lines


@pytest.mark.parametrize("command", [r"\dt+ sales", r'\dt+ "Shops"', r"\dm+", r"\l+"])
def test_sizes_are_listed(shop: str, command: str) -> None:
    lines = psql(shop, """INSERT INTO "Shops" VALUES ('no', 1)""", command)
    assert any(re.search(r"\|[1-9]\d* (bytes|kB|MB)\|", line) for line in lines), lines


def test_a_file_is_copied_in_and_out(url: str, tmp_path: Path) -> None:
    text = 'id,word\n1,"a,""b"\n2,\n3,""\n4,"Tromsø\nNorway"\n'
    (tmp_path / "in.csv").write_text(text)
    lines = psql(
        url,
        "CREATE TABLE t (id int, word text)",
        rf"\copy t FROM '{tmp_path}/in.csv' CSV HEADER",
        rf"\copy (SELECT * FROM t ORDER BY id) TO '{tmp_path}/out.csv' WITH (FORMAT csv, HEADER)",
    )
    assert lines == ["CREATE TABLE", "COPY 4", "COPY 4"]
    assert (tmp_path / "out.csv").read_text() == text


def test_a_result_is_fetched_in_parts(shop: str) -> None:
    lines = psql(shop, r"\set FETCH_COUNT 2", "SELECT price FROM sales ORDER BY 1")
    assert lines == ["price", "2.50", "4.00", "10.00", "(3 rows)"]
