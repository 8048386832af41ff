# An upgrade left a spoiled view alone because its reader had history

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** The last release had left a deleted value as a view's maximum. The view had no history, but one of
its readers had some from another stream. After the upgrade it was neither filled again nor listed.

**Cause.** A view was renewed only together with all its readers, and only if none of them lost history.

**Fix.** Readers with history are rewired, as by `CREATE OR REPLACE`. They keep their state, and take the difference between the
old rows and the new.

**What is left.** Where `CREATE OR REPLACE` would be refused, as for a view too large to exchange in one epoch, the view stays as it
is. `system.views` lists it as outdated, and says why.

**Cost.** More views are filled again after an upgrade.

**Test.** `a_doubted_or_changed_view_is_renewed_under_a_reader_that_keeps_its_history` and
`a_doubted_view_that_cannot_be_renewed_under_its_reader_is_listed` (catalog).
