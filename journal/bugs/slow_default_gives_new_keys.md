# `load` took `current_date` for a constant

**Found by.** A review of the code, by a model.

**How it shows.** A file that leaves its key to that default is saved again the next day. A default that fails stops even a file that does not need it.

**Cause.** Each default was computed in two epochs, and counted as constant if both agreed.

**Fix.** A default that fails stops only a row that needs it. The table still gets every file whole while the default stands still. A load's record has the default's value, and now a hash of each file that had those rows, with the time at which that was changed. Once the value has moved, that very file is skipped. Any other that begins with those rows is refused: a renamed copy and a new day's equal file look the same. The value is taken in the command's zone, which it was not, and is sent with each row, so a long command does not straddle midnight.

**Failed attempt.** Such a file was loaded as into a stream. But within a day its rows replace others, so that [skipped new files](dated_key_skips_a_new_file.md) and [lost a row](half_key_beside_a_date_loses_a_row.md). It also refused files that 0.3.0 had loaded. It was undone.

**Test.** `a_dated_key_gets_every_file_and_a_default_that_is_not_needed_fails_nothing` (`tidemark/tests/commands/files/repeats.rs`), which was not run in this form without the fix, and `a_file_whose_key_has_the_date_is_not_saved_again_on_another_day_unasked`, which failed without it. No test runs across a change of the default.

**Cost.** A daily job whose file may equal the last day's needs `--again`. 0.3.0 recorded no value, so a file that it loaded is saved once more.

**Later fixes.** [A file in which only some rows leave the column out](dated_file_with_half_a_line_is_doubled.md), and [an interrupted load](interrupted_dated_load_cannot_go_on.md).
