# A reader that fails and is behind has all readers count late rows

**Found by** the model that mended [the case where the view itself fails](healed_view_passes_late_rows.md), from reading. A script then showed it.

**How it shows.** A reader of a view with a retention fails, and is suspended. Its row is corrected, and a late reading follows. All readers count that.

**Cause.** The correction waits in the reader's backlog, so its error stays, and the view goes on passing every change. Whether the reader would still fail is known only once it has run.
Likewise, a reader that fails as it catches up is given all the late changes that were parked for it, whenever they came.

**At first only noticed.** In both cases the readers that got a late change are listed as `outdated`. That includes some that are right, as when that change was the correction.

The opposite is not listed. While the bad row still waits in that reader's backlog, nothing fails, so the other readers drop late changes as the retention says. Unbroken, they would have taken them.

**Design not built.** Parking the late changes until the reader has caught up. A late correction would be among them, so the running readers would lack it for as long as the suspension lasts.
The reader would also have to take them one arrival at a time, between the others, and its backlog has no order.

**Fix.** [One clock for a view](../view-clock.md). It stands still while the reader is suspended, failing or not. So nothing has to know whether that reader would fail. The view shows the late reading, and all its readers count it.

**Test.** `a_running_reader_has_what_its_view_shows_while_a_failed_one_is_suspended` in `keeping`.
