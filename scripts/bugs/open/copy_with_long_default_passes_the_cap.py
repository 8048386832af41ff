"""A COPY of 110 kB stays within --memory, whatever its table's defaults.

Trigger: a column has a default of 50 kB (a text), or of 8,760 numbers (a year's standard profile).
COPY sends 20,000 ids and leaves that column out.
Expected: the rows are saved, or 53200, at 512MiB. The node is killed at twice its cap.
Control: the default is short.
"""

from _cap import IS_CONTROL, within_cap

ROWS = 20_000


def copy(db):
    cursor = db.cursor()
    with cursor.copy("COPY meters (id) FROM STDIN") as rows:
        rows.write("".join(f"{i}\n" for i in range(ROWS)))
    return cursor.rowcount


TEXT = "terms " * (8 if IS_CONTROL else 8500)
PROFILE = "{" + ",".join(["1"] * (24 if IS_CONTROL else 8760)) + "}"
within_cap(
    [
        (kind, [f"CREATE TABLE meters (id int, x {kind} DEFAULT '{value}')"], copy, [ROWS, "53200"])
        for kind, value in (("text", TEXT), ("float8[]", PROFILE))
    ],
    cap_mib=512,
)
