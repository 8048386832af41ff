# `export` to a descriptor replaces its file

**Found by.** An independent test of the fixes to `load` and `export`, run by a model.

**How it shows.** `export ... /dev/fd/1 >> all.csv` destroys what the file had.

**Cause.** [The fix for links](export_replaces_links_pipes_and_modes.md) followed the descriptor's link too.

**Fix.** A descriptor is appended to.

**Test.** `export_writes_through_links_and_pipes_and_keeps_a_files_mode`. It was run only with the fix, and the finder's script both ways.

**Cost.** None.
