# A total of wide decimals overflowed for a key without a match

**Found by.** The model that mended [the same for doubles](known_kw6_view_fails_for_dropped_key.md), by reading.

**How it showed.** A view added up only known meters, by a subquery or an outer join. It gave `22003` for an unknown meter's two readings of 9e37.

**Cause.** The sum below the join was given its type, and so failed, before the join.

**Fix.** These sums pass the join as exact text too. That is done for decimals of 29 digits or more, since narrower ones need over ten billion of their greatest value in one group.

**Wrong guess.** Intervals were suspected too. Their parts are added up as integers, and put together only above the join.

**Mended later.** [Numerics without a scale, and correlated subqueries](long_total_fails_for_dropped_key.md).

**Cost.** Such views keep a second aggregate and parse text, which was not measured. Their graphs change, so an upgrade fills them again, or lists them as outdated if they have history.

**Test.** `a_total_of_wide_decimals_or_intervals_overflows_only_while_its_group_is_joined`.
