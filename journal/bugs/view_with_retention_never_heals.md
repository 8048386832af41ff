# A view with a retention never healed

**Found by.** An independent test of the lives of views, run by a model.

**How it showed.** A view divided by zero in `HAVING`. The row was deleted after its bucket had passed the view's
retention, and the view failed for good.

**Cause.** The bucket was frozen, so the correction was dropped and never took the error back. A view's clock stood still
only for a reader that failed.

**Fix.** A stored vertex freezes no more rows while a view on it has an error, or has a retention and a backlog. Owners decide
that from their stored errors, so it also holds during a fill. What is stored is the end of the retention, and not the clock:
otherwise a first or shorter retention would freeze the row all the same.

**Rejected.** Stopping all that the view rests on. It would stop the step by which it reads another view with a retention, and so
count late changes whenever it is behind.

**Cost.** Expired rows stay on disk meanwhile. An error in a view's last expressions used to go when its row was swept, and now stays
until the row is corrected, like any other.

**Tests.** `a_view_heals_though_the_row_that_fails_it_has_passed_its_retention`, and the three others in `expiry.rs` that heal.
