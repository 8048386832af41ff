"""Defining a view over plain views inside a block stays within --memory.

Trigger: a plain view has an IN list of 20,000 meters. 80 views, one for each area, read it, and one
view is their UNION ALL. It is defined after BEGIN, and read. The table is empty.
Expected: 0, or 53200 or 54001, at 256MiB, since "planning takes 512 bytes of memory for each token".
Control: the list has 20 meters.
"""

from _cap import IS_CONTROL, within_cap

METERS = ", ".join(f"'M{i}'" for i in range(20 if IS_CONTROL else 20_000))
AREAS = range(80)
SETUP = [
    "CREATE TABLE readings (meter text, area int, kwh int)",
    f"CREATE VIEW trial AS SELECT * FROM readings WHERE meter IN ({METERS})",
    *(f"CREATE VIEW area_{i} AS SELECT * FROM trial WHERE area = {i}" for i in AREAS),
]


def define_and_read(db):
    db.execute("BEGIN")
    db.execute(
        "CREATE VIEW areas AS " + " UNION ALL ".join(f"SELECT * FROM area_{i}" for i in AREAS)
    )
    return db.execute("SELECT count(*) FROM areas").fetchone()


within_cap([("the query", SETUP, define_and_read, [(0,), "53200", "54001"])], cap_mib=256)
