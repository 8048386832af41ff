# A file that 0.3.0 loaded under generated keys is doubled

**Found by.** An independent test of the fixes to `load` and `export`, run by a model.

**How it shows.** The first load after the upgrade adds all its rows again.

**Cause.** 0.3.0 kept no count for a keyed table, so its record looks like that of an interrupted load.

**Fix.** Such a file is refused, with the cause.

**Test.** `a_file_whose_generated_keys_an_earlier_release_did_not_count_is_refused`. It was run only with the fix, and the finder's script both ways.

**Cost.** Those files must be left out of later commands.
