# `load` misjudges some files that only an earlier release has loaded

**Found by.** The authors of the fixes to `load`, models, as what those left open.

**How it shows.** Such a load's rows are saved again if they come in another spelling, as a small excerpt under another name, or in a
compressed file that has grown and is read with other flags. A file is skipped if 0.1.0 truncated its table, and that has other rows now.

**Cause.** The record has only hashes: of the rows' spelling, of 32 rows and, in format 2, of the packed bytes. Release 0.1.0 noted no truncation.

**Tried.** [Guessing the spelling](old_load_unknown_in_other_format.md), [the line ends and the width](load_doubles_rewritten_file_read_otherwise.md),
and [asking whether the table is empty](load_skips_file_after_old_truncate.md). Each mends the cases that it guesses.

**Fix.** A known path that gives other rows is refused, and so is a match with a record of 0.1.0. An excerpt or another spelling under
another name is [not promised](../known-files.md#what-no-program-can-tell).

**Test.** `a_path_that_gives_other_rows_is_refused_whichever_release_loaded_it` and
`a_file_is_not_skipped_if_the_first_release_may_have_truncated_its_table` (commands).

**Not built.** Looking for the file's rows in the table. That scans the stream for every file, needs a right that loaders lack, and cannot
tell a truncated row from an expired one, nor a loaded row from one that is alike.
