# A new view over one from which format 2 lost rows is wrong

**Found by** an independent test of the fixes to upgrades, run by a model.

**How it shows.** A view with a retention had lost fresh rows under 8ad98c4, and is listed as outdated, since a reader with history keeps it from being renewed. A view that is then created
over it counted 1,965 of 2,000 rows for good, and was not listed.

**Cause.** The fill lacks the lost rows, and their deletions later reach the new reader. `check_has_all_rows` (`catalog/src/upgrading.rs`) guards renewals, but not `CREATE`.

**Fix, in part.** A view that this release fills from such a source, directly or through other new views, is listed as outdated (`check_was_filled_whole`).
`a_view_that_is_filled_from_one_that_may_lack_rows_is_listed` shows it. Refusing the view was rejected, since most such sources are sound.

**Cost.** New views over a sound source of that shape are listed too, until the source is replaced together with its readers.

**Left.** Where rows were lost, the new view is still wrong until then. Nothing stored says which rows those were, nor
[which of them each reader has](upgrade_doubles_rows_in_reader.md). `scripts/bugs/open/new_reader_of_swept_view_is_wrong.py` shows it on a backup
that 8ad98c4 wrote: the new view counts 469 of 500 rows, and -31 once all are deleted.
