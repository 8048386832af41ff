# A total that overflowed for a key without a match failed its view

**Found by.** A reading of the docs' known limits, and then an independent test, both by a model.

**How it showed.** A meter that is in no table sent two readings of 1e308. Views that add up only known meters, by a subquery or an outer join, gave `22003`.

**Cause.** A stream is added up below the join. If each of those groups is also one of the result, the second aggregate was left out, and the sum was rounded,
and so failed, before the join.

**Fix.** A sum of doubles passes a join unrounded, and the aggregate above always stays.

**Still so.** A total that only a `now()` filter hides is not spared. [Wide decimals](decimal_total_fails_for_dropped_key.md) were mended later.

**Cost.** Such views keep a second aggregate, which was not measured. Their graphs change, so an upgrade fills them again, or lists them as outdated if they have history.

**Test.** `a_total_overflows_only_while_its_group_is_joined`.
