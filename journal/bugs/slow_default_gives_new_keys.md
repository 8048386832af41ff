# `load` took `current_date` for a constant

**Found by.** A review of the code, by a model.

**How it shows.** A file that leaves its key to that default is saved again the next day. A default that fails stops even a file that does not need it.

**Cause.** Each default was computed in two epochs, and counted as constant if both agreed.

**Fix.** A default that fails stops only a row that needs it. The rest is open: `scripts/bugs/open/slow_default_gives_new_keys.py`.

**Failed attempt.** Such a file was loaded as into a stream. But within a day its rows replace others, so that [skipped new files](dated_key_skips_a_new_file.md) and [lost a row](half_key_beside_a_date_loses_a_row.md). It also refused files that 0.3.0 had loaded. It was undone.

**Test.** `a_dated_key_gets_every_file_and_a_default_that_is_not_needed_fails_nothing` (`tidemark/tests/commands/files/repeats.rs`), which was not run in this form without the fix.

**Cost.** None.
