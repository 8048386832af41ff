# One slow document stopped all epochs

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A view with `jsonb - text[]` got one row with 400,000 names on each side. No epoch committed for minutes.

**Cause.** [The same loop](array_functions_outlive_their_cancel.md) could not be stopped by the view's time limit either.

**Fix.** It is linear now.

**Cost.** None known.

**Test.** [The script](../../scripts/bugs/mended/slow_document_stops_all_epochs.py).
