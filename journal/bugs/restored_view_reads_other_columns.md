# `restore --with-views` made views of other columns and tables

**Found by** an independent test, run by a model, before any release had the flag.

**How it showed.** After two columns had traded names, `sum(a)` came back as the sum of the other. A view of a renamed table came back reading the table that had taken its name.

**Cause.** Each view's SQL was bound again, by the names of the day.

**Fix.** The stored definition is copied, with what each name meant, and only its sources' ids are replaced. A view is refused if a source has changed.

**Test.** `a_restored_view_means_what_it_did_whatever_has_been_renamed` (keeping).
