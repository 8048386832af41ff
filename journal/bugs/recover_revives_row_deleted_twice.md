# `recover` brings back a row that a surviving transaction deletes

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** Two transactions in turn delete one row, so the second finds none. `recover` takes back the first, which only the lost nodes had logged. The second's other write stays, and the row is there again.

**Cause.** Not traced. A `DELETE` that finds no row seems to leave no record of what it rested on.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/recover_revives_row_deleted_twice.py) is an expected failure.
