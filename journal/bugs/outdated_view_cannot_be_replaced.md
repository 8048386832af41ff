# An outdated view with a reader could not be replaced

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** A view of 0.1.0 had an `avg` of integers, history and a reader. Replacing it by its own query
`WITH (forget_expired)`, as the upgrade says to, got `2BP01`.

**Cause.** The query now gives a column of another type, and a view with readers must keep its columns.

**Fix.** If the new columns are just those that the review found for the old query, the readers are renewed with it,
and take the types that the review found for them.

**Cost.** Those readers are filled again, so `forget_expired` takes their history too.

**Test.** `an_outdated_view_takes_its_new_types_and_its_readers_follow`.
