"""Planning a MERGE stays within --memory.

Trigger: a MERGE of 25 kB has a WHEN for each of a table's 500 columns, and one source row.
Expected: it succeeds, or gets 53200 or 54001, at 512MiB. The node is killed at twice its cap.
Control: one WHEN sets all 500 columns, each by a CASE.
"""

from _cap import IS_CONTROL, within_cap

ALL = range(500)
SETUP = [
    f"CREATE TABLE registers (id int PRIMARY KEY, {', '.join(f'r{i} int' for i in ALL)})",
    "INSERT INTO registers (id) VALUES (1)",
]
if IS_CONTROL:
    sets = (f"r{i} = CASE WHEN n = {i} THEN v ELSE r{i} END" for i in ALL)
    clauses = "WHEN MATCHED THEN UPDATE SET " + ", ".join(sets)
else:
    clauses = " ".join(f"WHEN MATCHED AND n = {i} THEN UPDATE SET r{i} = v" for i in ALL)
MERGE = f"MERGE INTO registers USING (VALUES (1, 7, 42)) s (k, n, v) ON id = k {clauses}"
within_cap([("MERGE", SETUP, MERGE, ["MERGE 1", "53200", "54001"])], cap_mib=512)
