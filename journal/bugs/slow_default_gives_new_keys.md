# `load` took `current_date` for a constant

**Found by.** A review of the code, by a model.

**How it shows.** A file that leaves its key to that default is saved again the next day. A default that fails stops even a file that does not need it.

**Cause.** Each default was computed in two epochs, and counted as constant if both agreed.

**Fix.** The server writes constant defaults out, so only those are computed.

**Test.** `a_default_that_changes_slowly_gives_no_new_keys_and_one_that_is_not_needed_fails_nothing` (`tidemark/tests/commands/files/repeats.rs`), which failed without the fix.

**Cost.** Such a file is loaded as into a stream, so it needs a new name each day.
