# A DELETE with NOT EXISTS on a range emptied its table

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** A `DELETE` that matched 10 of 3,000 wide rows removed them all.

**Cause.** That of [the join that spills](range_join_that_spills.md). Each thread saw only its share of the other
table, and called the rest unmatched.

**Fix.** The same. The `DELETE` is right, or gets `53200` and changes nothing.

**Cost.** As there.

**Test.** `a_range_join_that_is_short_of_memory_is_right_or_refused`.
