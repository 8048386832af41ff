# least and greatest took another of equal values

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `date '2024-01-01' + least('1 month', '30 days')` was a day early. `greatest(1.0, 1.00)` and `least(0, -0)` gave the second value.

**Cause.** They compared bits or ranks, by which no two forms are equal.

**Fix.** A new function, for the types that have several forms, keeps the first unless a later one is beyond it. It is used once format 5 is in force. A view of format 4 is recalled if it does this with intervals. A replacement that takes over such a view's history is planned by that format's rules, and so keeps the old call.

**Not chosen.** A `CASE` would copy the arguments, which `random()` forbids. Recalling floats and numerics would fence every `sum(greatest(kw, 0))`, whose value is equal either way.

**Cost.** Intervals are compared by keys of text.

**Test.** `least_and_greatest_give_the_first_of_equal_values`, `a_view_with_the_earlier_greatest_can_hand_on_its_history` and `a_view_that_may_be_wrong_is_recalled_and_its_sound_neighbour_is_not`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
