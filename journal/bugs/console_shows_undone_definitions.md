# The console showed definitions as made that an error had undone

**Found by.** The console's own test, after [definitions began to wait for the commit](known_kw2_block_commits_in_part.md).

**Fix.** Each definition before an error is shown as "may have been rolled back", since the answer does not say whether a statement needed it.

**Test.** "definitions before an error are reported neither as made nor as undone". It replaces a test that demanded that they stay.
