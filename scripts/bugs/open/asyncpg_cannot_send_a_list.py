"""PostgreSQL's own drivers can be used, and a list parameter in ANY is accepted.

Trigger: no fault. asyncpg sends a list of integers. `--control` sends them one by one.
Expected: the two rows.
Comes: 0A000, as the driver first asks the catalog about the list's type.
"""

import asyncio
import sys

import asyncpg

from lab import Cluster


async def ask(url: str) -> object:
    db = await asyncpg.connect(url)
    query = "SELECT count(*) FROM generate_series(1, 5) id WHERE id"
    try:
        if "--control" in sys.argv:
            return await db.fetchval(f"{query} IN ($1, $2)", 1, 2)
        return await db.fetchval(f"{query} = ANY($1)", [1, 2])
    except asyncpg.PostgresError as error:
        return error
    finally:
        await db.close()


with Cluster(sys.argv[1], nodes=1) as cluster:
    got = asyncio.run(ask(cluster.url()))
if got != 2:
    print(f"BUG: expected 2, got {got}")
    sys.exit(1)
print("HOLDS: both rows are found")
