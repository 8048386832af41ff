# `export` replaces links, pipes and modes

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** A link's target keeps its old rows, a named pipe's reader gets nothing, and a private file becomes readable by all.

**Cause.** A new file was renamed over the path, whatever was there.

**Fix.** Links are followed, the draft gets the old file's mode before any row, and what is no regular file is written to.

**Test.** `export_writes_through_links_and_pipes_and_keeps_a_files_mode`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** None.
