# Moderate deferred rows overflowed a group, and its view failed only later

**Found by.** The model that mended [the case of huge rows](known_kw7_deferred_overflow_hides.md).

**How it showed.** A sum was just short of its type's limit. Ordinary rows that would take it past were deferred, so the view answered for other keys until the merge.

**Cause.** The owner does not read stored groups when it defers.

**Fix.** An aggregate that writes a sum near the limit is marked in that partition, and no more rows wait for it. In the epoch of the mark its views are
checked whole, with the rows that wait.

[Sums that cancel](deferred_rows_cancel_to_a_tiny_term.md) were mended later.

**Cost.** One test for each sum that is written, and one lookup for each aggregate and epoch. The mark stays until the view is filled again. Neither was measured.

**Test.** `a_view_fails_in_the_epoch_in_which_moderate_rows_take_a_group_past_its_limit`.
