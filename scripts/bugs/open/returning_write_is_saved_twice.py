"""A prepared write with RETURNING is saved twice after its table has been altered.

Promise: any code but 40003 means that this try was not saved.
Trigger: asyncpg has cached `UPDATE ... RETURNING *` or `INSERT ... RETURNING *`. Another connection
adds or widens a column. The program then runs the statement once more, with autocommit.
Right: that one call changes the table once. The server may refuse the cached statement ("cached plan
must not change result type"), which has the driver prepare and send it again, but only before it saves.
Control: the same, but the ALTER comes before the statement is first prepared.
"""

import asyncio
import sys

import asyncpg

from lab import Cluster

CASES = [
    (
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)",
        "UPDATE accounts SET balance = balance + $1 WHERE id = 1 RETURNING *",
        "ALTER TABLE accounts ADD COLUMN note text",
        "SELECT balance FROM accounts",
    ),
    (
        "CREATE TABLE readings (kwh int)",
        "INSERT INTO readings VALUES ($1) RETURNING *",
        "ALTER TABLE readings ADD COLUMN note text",
        "SELECT sum(kwh) FROM readings",
    ),
    (
        "CREATE TABLE payments (id int DEFAULT 7, amount int)",
        "INSERT INTO payments (amount) VALUES ($1) RETURNING id",
        "ALTER TABLE payments ALTER COLUMN id TYPE bigint",
        "SELECT sum(amount) FROM payments",
    ),
]


async def total_of(cluster, setup, write, alter, read):
    """What the calls that succeeded have added, and what the table has."""
    with cluster.connect(2) as admin:
        admin.execute(setup)
        if "--control" in sys.argv:
            admin.execute(alter)
        admin.execute("FLUSH")
        program, confirmed = await asyncpg.connect(cluster.url(1)), 100
        await program.fetch(write, 100)
        if "--control" not in sys.argv:
            admin.execute(alter)
        try:
            await program.fetch(write, 100)
            confirmed += 100
        except asyncpg.PostgresError as error:
            print(f"refused: {error.sqlstate} {error}")
        await program.close()
        admin.execute("FLUSH")
        return confirmed, admin.execute(read).fetchone()[0]


with Cluster(sys.argv[1]) as cluster:
    wrong = []
    for case in CASES:
        confirmed, found = asyncio.run(total_of(cluster, *case))
        print(f"{case[1]} around {case[2]}: confirmed {confirmed}, found {found}")
        if found != confirmed:
            wrong.append(f"{case[3]} should be {confirmed}, and is {found}")
if wrong:
    print(f"BUG: one call was saved twice: {'; '.join(wrong)}")
    sys.exit(1)
print("HOLDS: each call was saved once")
