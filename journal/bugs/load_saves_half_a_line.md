# A half-written last line was saved

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** A growing file ended in `2,2` of `2,231.5`. That was saved, and the grown file was then refused as edited.

**Cause.** Many finished files lack their last line's end, so such a line is taken as whole.

**Fix.** Such a file is refused while a process has it open for writing, or if it has grown since it was read.

**Not chosen.** Leaving the line out, which would drop a row of a finished file with success. Waiting for quiet: a writer's buffer can wait for minutes.

**Cost.** A writer on another machine, or of a user whose processes cannot be inspected, is seen only if it writes meanwhile. Its bytes are those of a finished file.
That row is loaded, and [put right](../known-files.md#half-a-line) when the file comes again.

**Test.** `a_line_that_is_still_being_written_is_not_saved` in `tidemark/tests/commands/files/doubts.rs`, and all of `unended.rs` beside it.
