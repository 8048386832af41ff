# A view's large top failed every backup

**Found by** an independent test of earlier fixes, run by a model.

**How it showed.** A view kept 100 rows of 1 MB, and no backup succeeded.

**Cause.** A group's first rows are one value of view state. A value was never split, and a file must fit a message of 64 MiB.

**Fix.** A value of over 4 MiB is backed up in pieces. A restore stores them as view state, in any order, and the epoch that brings the last joins them.

**Cost.** That epoch holds the value twice.

**Test.** `a_value_of_view_state_that_passes_a_message_is_backed_up_and_restored` (keeping), and `a_value_is_joined_when_its_last_piece_has_come` (dataflow).
