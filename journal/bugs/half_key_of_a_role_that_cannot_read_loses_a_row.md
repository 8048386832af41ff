# Half a key replaces a row for good, if its role may not read the table

**Found by.** The model that made [the fix for other roles](half_line_that_looked_finished_loses_a_row.md).

**How it shows.** A role has `INSERT` and `UPDATE`, but not `SELECT`. Its file ends in `10` of the key `102`, and comes through a pipe or has stood still for ten minutes. The row 10 is replaced, and does not come back.

**Cause.** `load` keeps the replaced row by reading it.

**Attempts.** Each was tried as such a role, on a node.

| way | why it fails |
|---|---|
| Have the server copy the row, with `INSERT ... SELECT` or `RETURNING` | Both need `SELECT`, as they must. |
| Refuse the file only if its last key is there, as `ON CONFLICT DO NOTHING` would show | That needs `SELECT` too. It would also refuse a finished file at its second load. |

**No rule in the command is right.** A finished file and a paused one have the same bytes and times, and this role sees nothing of the table. So `load` saves the line in both cases or in neither.
The first loses the row. The second refuses for good each finished file whose last line has no end and ends in a number or text of the key.

**What would mend it.** A statement by which the server seals the row into `tidemark_loads`, unseen by its caller. That is a new way to read a table without the right, and was not built.
Until then, grant such a role `SELECT`, or end the last line.

**Closed.** Such a line is refused whatever its file's age, and through a pipe too, unless the user says `--finished`. The test is `a_line_that_could_not_be_taken_back_is_refused_unless_its_file_is_said_to_be_finished` (`unended.rs`).
