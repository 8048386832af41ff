"""An UPDATE of a stream that makes its rows wider stays within --memory.

Trigger: a stream has a million narrow rows, and `UPDATE ... SET note = '...'` gives each 1,900 bytes.
Expected: it succeeds, or gets 53200 or 54000, at 1GiB. Got: the node takes nearly twice its cap.
Control: the text has 3,000 bytes, which is long enough to be counted.
"""

from _cap import IS_CONTROL, within_cap

SETUP = ["CREATE TABLE t (i int, note text)", "INSERT INTO t SELECT generate_series(1, 1000000)"]
UPDATE = f"UPDATE t SET note = '{'x' * (3000 if IS_CONTROL else 1900)}'"
within_cap([("UPDATE", SETUP, UPDATE, ["UPDATE 1000000", "53200", "54000"])])
