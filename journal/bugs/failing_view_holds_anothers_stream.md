# A role's failing view keeps another's stream from expiring

**Found by** a review of rights, run by a model, and shown by [a script](../../scripts/bugs/open/failing_view_holds_anothers_stream.py).

**How it shows.** A role with `CREATE` and `SELECT` makes a view that fails. The stream's expired rows stay on disk, and can be read.

**Cause.** A failing view holds its streams, so that the row on which it fails can still be corrected. Without that it would fail for good.

**Not fixed.** Holding only for the stream's owner's views would lose other roles' history for good, which is worse than keeping rows. A bound needs
quotas, which would be a new feature. `tidemark status` names the view, and an administrator can drop it.
Hiding the held rows from queries was rejected too: the owner must find the bad row to correct it, and the disk would fill all the same.
