# A new view over one from which format 2 lost rows is wrong

**Found by** an independent test of the fixes to upgrades, run by a model.

**How it shows.** A view with a retention had lost fresh rows under 8ad98c4, and is listed as outdated, since a reader with history keeps it from being renewed. A view that is then created
over it counted 1,965 of 2,000 rows for good, and was not listed.

**Cause.** The fill lacks the lost rows, and their deletions later reach the new reader. `check_has_all_rows` (`catalog/src/upgrading.rs`) guards renewals, but not `CREATE`.

**Fix.** Such a source is [fenced](../fences.md), so neither it nor its readers are served, and no view is created over it. Listing the new view as outdated came first, and left it wrong:
it counted 469 of 500 rows, and -31 once all were deleted.

**Cost.** A sound source of that shape is fenced too. Nothing stored says which rows were lost, nor [which of them each reader has](upgrade_doubles_rows_in_reader.md).

**Test.** `fences.rs` (keeping), on a backup that 8ad98c4 wrote.
