# Two loads at once doubled a file in another format, length and date order

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** `a.csv` is loaded with `dmy`, and at the same time a longer `a.tsv` with `mdy`. Both succeed. One after the other, or with equal lengths, one is refused.

**Cause,** from reading the code. `Literal` has digests only for the lengths of the loads that were recorded before it began. A file is compared again with a later one only if they may have the same opening rows, or have the same path.

**Fix.** A record has [its first row in every reading](../known-files.md#loads-that-race), and a file that shares one is compared again.

**Test.** `a_file_is_compared_in_every_reading_with_a_load_that_began_while_it_was_checked` (commands).
