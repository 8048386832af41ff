# `CASCADE` dropped a view that no longer named the dropped one

**Found by** an independent test of writes, run by a model.

**How it showed.** A materialized view was pointed from the plain view `good` to an equal `good_2`. `DROP VIEW good CASCADE` then took it, with its history.

**Cause.** The plans were equal, so the view was kept whole, with its old text and its copy of `good`.

**Fix.** A view that is kept takes the new text and copies, if those need other relations.

**Other ways and wrong guesses.** Treating it as another view would cost the history, for the one way there is to change a plain view under a materialized one. Always taking the new text would turn a migration that repeats a definition with other spacing into a change, which cannot commit among other statements.

**Cost.** Until the upgrade finishes, it counts as another view: it is filled again, or gets `55000` if it has history.

**Test.** `a_view_keeps_its_history_and_needs_only_the_plain_views_that_it_names_now` (`tidemark/tests/keeping/lineage.rs`). It was written with the fix, and only the script was seen to fail.
