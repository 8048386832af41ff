# `load` misjudges some files that only an earlier release has loaded (open)

**Found by.** The authors of the fixes to `load`, models, as what those left open. [A script](../../scripts/bugs/open/load_misjudges_older_loads.py) shows it.

**How it shows.** Such a load's rows are saved again if they come in another spelling, as a small excerpt under another name, or in a
compressed file that has grown and is read with other flags. A file is skipped if 0.1.0 truncated its table, and that has other rows now.

**Cause.** The record has only hashes: of the rows' spelling, of 32 rows and, in format 2, of the packed bytes. Release 0.1.0 noted no truncation.

**Tried.** [Guessing the spelling](old_load_unknown_in_other_format.md), [the line ends and the width](load_doubles_rewritten_file_read_otherwise.md),
and [asking whether the table is empty](load_skips_file_after_old_truncate.md). Each mends the cases that it guesses.

**Not built.** Looking for the file's rows in the table. That scans the stream for every file, needs a right that loaders lack, and cannot
tell a truncated row from an expired one, nor a loaded row from one that is alike.
