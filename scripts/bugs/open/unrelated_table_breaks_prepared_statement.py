"""Promise: a prepared statement works, and a write that is told as failed is not saved.

Trigger: asyncpg has cached statements that give coalesce($1, a varchar column). Another connection
creates an unrelated temporary table, as each dbt run does. No table of theirs changes.
Right: the query works in a transaction, and two calls of the UPDATE add 2.
The control creates no table.
"""

import asyncio
import sys

import asyncpg

from lab import Cluster

QUERY = "SELECT coalesce($1, name) FROM meters"
UPDATE = "UPDATE meters SET reads = reads + 1 WHERE id = 1 RETURNING coalesce($1, name)"


async def main(cluster):
    other, db = cluster.connect(), await asyncpg.connect(cluster.url())
    other.execute("CREATE TABLE meters (id int PRIMARY KEY, name varchar(20), reads int)")
    other.execute("INSERT INTO meters VALUES (1, 'north', 0)")
    assert await db.fetchval(QUERY, None) == await db.fetchval(UPDATE, None) == "north"
    if "--control" not in sys.argv:
        other.execute("CREATE TEMP TABLE unrelated (n int)")
    try:
        async with db.transaction():
            name = await db.fetchval(QUERY, None)
    except asyncpg.PostgresError as error:
        name = f"{error.sqlstate} {error}"[:60]
    # That error has emptied the driver's cache, so the write is cached again.
    await db.fetchval(UPDATE, None)
    other.execute("UPDATE meters SET reads = 0")
    await db.fetchval(UPDATE, None)
    if "--control" not in sys.argv:
        other.execute("CREATE TEMP TABLE unrelated_too (n int)")
    await db.fetchval(UPDATE, None)
    return name, await db.fetchval("SELECT reads FROM meters")


with Cluster(sys.argv[1], nodes=1) as cluster:
    found = asyncio.run(main(cluster))
if found != ("north", 2):
    print(f"BUG: expected the name north and a count of 2, but got {found}")
    sys.exit(1)
print("HOLDS: the query worked, and two calls added 2")
