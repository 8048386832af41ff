# Views without a retention lost the old rows of a huge write

**Found by.** An independent test of the fixes for late changes, run by a model. No release had the bug.

**How it showed.** A stream had a view with a retention and a reader. One write brought 3,000,000 rows, half of them older than that retention. A plain `count(*)` in the same cohort
then gave 2,556,768 for good. A join under such a view kept 170,480 of 300,000 rows of one hot key. There was no fault, and no view was listed as outdated.

**Cause.** Late rows waited in [a second queue](late_row_overtakes_huge_write.md) at the gate, which other views share. `Ledger::save` forgot a gate's header once the first queue was
empty, so the second was never taken. The tests compared only views with a retention and their readers, to which a lost late row looks like a dropped one.

**Fix.** The second queue is gone, and all rows wait in one. Keeping the header would have taken one line. But the code that takes late rows had hardly ever run, and was untested with restores,
merges, corrections and dropped readers. A lost row is worse than a late one that is counted and noticed.

**Cost.** A reader can count a late row that follows a huge write or a hot key, as in the last release. It is then listed as outdated. The three tests that demanded that such a row is
dropped now demand that the reader is right or listed, and a script shows the bug.

**Tests.** `huge_writes_with_late_rows_cost_no_view_a_row` in `views`. The random comparisons with an unbroken engine now also run beside views without a retention, compare every view,
and demand that the queues end up empty.
