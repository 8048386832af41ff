# A view that failed on a vanished row still failed after an upgrade

**Found by.** An independent test of the operator's tools, run by a model.

**Cause.** The last release [let the row expire](replaced_view_fails_on_a_vanished_row.md). Only the error is left, in the view's state, and it cannot be taken back without the row.

**No fix is possible** that keeps the history, since what the row would have given is lost. Filling the view again would give that history up unasked. The changelog's steps now name such views.

**Not reproduced.** The same test once saw a connection time out after a restore. In twelve restores of format 2's archive into three nodes, connections were opened for
nine seconds afterwards, and the slowest took 37 ms.
