# A view that has healed passes on late rows while it or a reader is suspended

**Found by.** An independent test of the fixes for late changes, run by a model. The last release has the bug too.

**How it shows.** A view with a retention fails while it or one of its readers is suspended, and its bad row is deleted at once. A row then expires, and gets a late reading.
All readers count that, even those that never stopped. None is listed as outdated.

**Cause, from reading.** The failure gives the view a hold. `Catalog::needless_holds` keeps a hold while any view over it is suspended. On a stream that only keeps hidden rows,
but on a view it stops the retention's clock for every reader.

**Still open.** It was found too late for a tested fix, and none was built. `scripts/bugs/open/healed_view_passes_late_rows.py` shows it.

**Designs not built.** Ending a view's hold once no running view fails is a small change, but unsafe: the suspended reader may be the one that fails, and the correction of its row must
still reach it after that row has expired. The hold would have to record which views failed, and hand the others over to the late changes that are parked for a reader that lags.
