# One slow row stopped every epoch

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A view's `regexp_replace` was quadratic, and one row had 2 MB. No epoch committed, and `DROP` of the
view hung.

**Cause.** Time was checked only between strides of an expression, and `view_time_limit` only after a commit.

**Fix.** A stride now runs under a limit of CPU time, which the checks inside slow functions see. Its result is then
dropped, so a stop is never stored as a row's error, and its input is queued. A row that is alone is given three times
`view_time_limit`, and then suspends its views. The sample that decides where rows are combined no longer evaluates
costly filters.

**Cost.** A row that takes over 0.4 s is begun twice, and its view is behind meanwhile. Each check reads the clock. The
few steps whose input cannot wait are still not stopped.

**Test.** `an_expression_that_never_ends_is_given_up_and_its_row_kept` and
`a_row_whose_expression_takes_hours_suspends_only_its_view`.
