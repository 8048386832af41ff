# A corrected file could not grow

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** Lines were cut from a loaded file, which was then loaded with `--again`, as advised. With new lines
appended it was refused as edited.

**Cause.** The old edition's record stayed, and a longer record was taken for a later one.

**Fix.** `--again` marks its path's other records as retired. They are ignored for a file that begins with the rows of a
load that is not.

**Wrong guesses.** Deleting them would forget the earlier files of a path that is reused, and their archived copies
would load twice.

**Test.** `a_file_that_was_cut_and_loaded_again_can_grow` in `tidemark/tests/commands/files/counting.rs`.
