# A suspended view made its stream show expired rows

**Found by.** An independent test of the fixes to views, run by a model.

**How it showed.** A sound view was suspended while two rows passed their retention. The table went on showing them, and a view that
was created then counted them for good. A view that was merely behind did the same.

**Cause.** The [fix for a resumed view that failed for good](resumed_view_fails_for_good.md) held a stream for any view that had yet
to take its rows, and a hold both kept rows and showed them. The model of views' lives did notice, and was changed to agree.

**Fix.** A hold only keeps rows. An epoch shows them if it has a view of the stream that gives its own error, and a new cohort gets
them only after such an epoch. So a cohort can now lack rows that a correction reaches later, which took two more changes:

- A deleted row reaches the readers without its identity. The writer therefore lists, after its note, which of them each cohort
  lacks. Those are kept from that cohort's tasks and from its minima, maxima and tops.
- What a cohort lacks is a time and a position in each log, and a restore gives rows new positions. A backup therefore has such rows
  in *tiers*, one for each moment at which a cohort began. They are loaded in turn, and the meta group notes where each has ended.

**Rejected.**

- Telling by its time alone whether a cohort has a row. One that arrives expired after the cohort began is in it.
- Leaving the rows that some cohort lacks out of backups. The suspended view may fail on one of them.
- A stored mark that shows the rows from a failure until the hold ends. One short failure would bring the bug back for the rest of a suspension.

**Cost.** Not measured. A backup reads a held stream's expired segments once more for each tier, and a restore waits two epochs for each.
While a failing view is suspended or behind, the row that it fails on is hidden if it has expired, until the view gives its error again.

**Tests.** `held_rows_are_hidden_until_a_view_fails_and_leave_only_the_views_that_got_them`, `view_holds.slt`,
`a_new_view_gets_held_rows_only_under_a_view_that_fails_or_in_an_entry_of_format_2`, and the seeded lives of views, whose model again
has rows expire under a suspension.
The first was seen to fail with the list of lacking rows turned off, and with the tiers turned off: a view's sum of 11 came out as -39.
