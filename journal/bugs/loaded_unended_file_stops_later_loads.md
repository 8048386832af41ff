# A loaded file without a last line end stopped later ones

**Found by.** An independent test of fixes to files, run by a model. No release had it.

**How it showed.** Once it had expired and was fetched anew, it was refused.

**Cause.** The last line was judged before it was known that no row would be saved.

**Fix.** The line is not refused if a load has saved just these rows in the stream.

**Test.** `scripts/bugs/mended/loaded_unended_file_stops_later_loads.py`, which its finder saw fail.

**Cost.** None. The refusal may stay, for ten minutes, if the columns have changed since that load.
