"""psql's commands for roles and grants."""

import subprocess
from collections.abc import Iterator

import psycopg
import pytest

from clients.test_psql import psql


@pytest.fixture
def staff(shop: str) -> Iterator[str]:
    psql(
        shop,
        'CREATE ROLE staff; CREATE USER "a,b" IN ROLE staff; CREATE USER cleo',
        'ALTER TABLE sales OWNER TO cleo; GRANT SELECT, INSERT ON sales TO "a,b"',
        "GRANT SELECT ON sales TO PUBLIC; GRANT CREATE ON SCHEMA public TO staff",
    )
    yield shop
    psql(shop, 'DROP TABLE sales CASCADE; DROP OWNED BY staff; DROP ROLE staff, "a,b", cleo')


@pytest.mark.parametrize(
    ("command", "parts"),
    [
        (r"\du", ["\ncleo|", "\na,b|", "\nstaff|Cannot login", "|Superuser, Create role"]),
        (r"\du+ s*", ["\nstaff|Cannot login"]),
        (r"\dp", ["sales|table|cleo=arwdD", '/cleo\n"a,b"=ar/cleo', "\n=r/cleo", "Shops|table|||"]),
        (r"\dt sales", ["public|sales|table|cleo"]),
        (r"\dn+", ["\nstaff=C/"]),
        ("SELECT relacl FROM pg_class WHERE relname = 'sales'", [r'"\"a,b\"=ar/cleo"', ",=r/cleo"]),
        ("SELECT usename, passwd FROM pg_user", ["cleo|********", "a,b|"]),
        (
            """SELECT pg_get_userbyid(roleid) FROM pg_auth_members
            JOIN pg_roles r ON r.oid = member WHERE rolname = 'a,b'""",
            ["\nstaff\n(1 row)"],
        ),
    ],
)
def test_describing(staff: str, command: str, parts: list[str]) -> None:
    text = "\n".join(psql(staff, command))
    assert all(part in text for part in parts), text


def test_a_password_is_set_without_being_sent(staff: str) -> None:
    # Without a terminal of its own, psql reads the password from its input.
    command = ["psql", "-X", staff, "-c", r"\password cleo"]
    subprocess.run(command, input=b"tide\ntide\n", check=True, start_new_session=True)
    with psycopg.connect(staff, user="cleo", password="tide") as db:
        assert db.execute("SELECT current_user, count(*) FROM sales").fetchall() == [("cleo", 3)]
