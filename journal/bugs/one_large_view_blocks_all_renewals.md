# One view's failure kept an upgrade from renewing any other

**Found by.** An independent test of upgrades and `recover`, run by a model.

**How it showed.** A view of 1.6 million rows did not fit in memory to be exchanged under its reader. An unrelated small view stayed wrong, and nothing was listed.

**Cause.** All renewals were one statement, which was tried again unchanged, ever more seldom. Nobody waited for its error.

**Fix.** The catalog counts each view's failed renewals. After the first, views are tried one by one, readers first. After the third a view is left alone.
`system.views` has the error from the first on. Trying each alone from the start would read a table once for each of its views.

**Cost.** After one failure the views are renewed one after another, at least 5 s apart. A view that fails three times for passing reasons must be replaced by hand.

**Test.** `a_view_whose_renewal_fails_is_listed_and_keeps_no_other_from_being_renewed` (catalog).
