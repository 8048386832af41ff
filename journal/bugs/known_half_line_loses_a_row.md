# Half a line replaced a good row, or stayed in a view

**Found by.** An independent test of files, run by a model.

**How it shows.** `10` of the key `102` replaces a row, which the next load deletes. An expired half row stays in a sum.

**Cause.** The half row was put right by deleting it, which undoes neither.

**Fix.** Such a line is refused until it ends, or its file has stood still for ten minutes. If the table already has that very row, it is never deleted. A file without a last line end is also watched until it is a second old, which shows busy writers on other machines.

**What is left.** A half row that expires before the next load, or had expired when its writer paused for longer. A replaced row [now comes back](half_line_that_looked_finished_loses_a_row.md).

**Test.** `a_line_that_could_not_be_taken_back_waits_until_its_file_is_finished` (`tidemark/tests/commands/files/unended.rs`), which failed without the fix.

**Cost.** Up to a second for such a file. A new, finished file is refused for ten minutes if its last line has no end and is of those two kinds. That is spared if the line ends in a value that cannot go on, such as a whole date (`a_last_line_whose_value_cannot_go_on_does_not_wait`, which failed without that). For any other, a finished file and a paused one have the same bytes and times.

**Open.** [A script](../../scripts/bugs/open/finished_file_without_a_line_end_is_refused.py) shows the refusal of a finished file.
