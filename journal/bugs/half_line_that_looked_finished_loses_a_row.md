# Half a key replaced a row for good, if its file looked finished

**Found by.** A check of [the earlier fix](known_half_line_loses_a_row.md), run by a model.

**How it showed.** A file ended in `10` of the key `102`, and came through a pipe or had stood still for ten minutes. It replaced the row 10, and the next load deleted that.

**Cause.** A finished file must load whole, and has the same bytes. So the line had to be saved, but nothing kept the row that it replaced.

**Fix.** The transaction that saves such a line also puts that row into `tidemark_loads` (`files/replaced.rs`). If the line goes on, the row comes back in place of the half one.
The ledger outlives rows and columns, and is open to roles that may only insert. So the row is encrypted with a hash of the file's text, and the server shows it only to roles that may read its table.

**The same mistake elsewhere.** A row that differed from the half one only in a default counted as that very row, and lost that value. Half a key beside `current_date` was sought on every day.
And a keyed table's half row was not recognised once a column before it had been dropped. The new tests found the last.

**Not chosen.** Refusing such a line for good, which refuses finished files. Reading the row from an earlier epoch, which is gone within minutes.

**Wrong guess.** That the row could be read where the ledger had already been written. A transaction cannot, so the correction now comes first.

**Bugs of the fix,** which an independent test of it found, run by a model. If a load was killed before its last line, the next deleted a row that only looked like the half one. Now nothing is deleted for a load that has neither finished nor noted what it replaced.
And a keyed file was refused if its field for a dropped column could not be read. That now only means that it finishes no line. Each has its test in the same file.

**Cost.** A file whose last line has no end, and ends in its key, gets one more row in the ledger. It is read once more if it replaces a row.

**What is left.** A role without `SELECT` [cannot keep the row](half_key_of_a_role_that_cannot_read_loses_a_row.md).
If the half row has been updated meanwhile, it stays as it is.

**Test.** `a_row_that_half_a_key_has_replaced_comes_back` and the two after it (`tidemark/tests/commands/files/unended.rs`), which failed without the fix.
