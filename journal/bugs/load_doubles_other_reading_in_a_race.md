# Two loads at once double a file in another format, length and date order

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** `a.csv` is loaded with `dmy`, and at the same time a longer `a.tsv` with `mdy`. Both succeed. One after the other, or with equal lengths, one is refused.

**Cause,** from reading the code. `Literal` has digests only for the lengths of the loads that were recorded before it began. A file is compared again with a later one only if they may have the same opening rows, or have the same path.

**Still open.** Comparing again after every load that began meanwhile would have unrelated loads read their files over and over. A narrower rule needs the opening rows of each reading in the record. There was no time to try that.

**Test.** `scripts/bugs/open/load_doubles_other_reading_in_a_race.py`, an expected failure.
