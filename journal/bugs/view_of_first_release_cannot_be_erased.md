# A view that 0.1.0 made cannot be erased from

**Found by.** An independent test of upgrades, run by a model.

**How it shows.** The manual's `by_meter`, made by 0.1.0, gets `0A000` for a `DELETE` and `55000` for a new column. It is neither fenced nor outdated. The same view of 0.2.0 takes both.

**Cause.** Both statements pass the view's history to an heir, and that reads the view's stored graph. `served_by` (`views/src/heirs.rs`) gives none for the first layout. A view with history is never filled again, so it keeps that layout.

**Open.** No attempt at a fix is recorded.

**Test.** `scripts/bugs/open/view_of_first_release_cannot_be_erased.py`.
