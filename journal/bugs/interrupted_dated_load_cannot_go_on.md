# An interrupted load with `current_date` in its key could not go on

**Found by.** A check of [the earlier fix](slow_default_gives_new_keys.md), run by a model.

**How it showed.** On the next day it was refused, and the `--again` that it named doubled the saved rows.

**Cause.** Only a finished load counted as that file's own.

**Fix.** An unfinished load of that very file goes on with the values that its record has.

**Cost.** None. A pipe, an object or a file that has been touched may be a new day's, and is still refused.

**Test.** `an_interrupted_load_goes_on_with_the_date_that_it_began_with` (`tidemark/tests/commands/files/repeats.rs`), which failed without the fix. It makes the state that a kill leaves. The script that killed a real load was run too.
