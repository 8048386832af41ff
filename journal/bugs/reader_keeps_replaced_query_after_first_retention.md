# A reader kept the old query of a replaced view

**Found by** an independent test of views, run by a model.

**How it showed.** A view joined a stream to another view, and the stream got its first retention later. Replacing or erasing the other view succeeded, and the reader computed the old definition for good.

**Cause.** A reader of expiring rows is planned apart from its sources, and any other has their operators in its own graph. The catalog inferred which from today's retention.

**Fix.** The planner reads it off the stored graph, and commits it as `Cohort::inlining`. Such a reader is filled again, or the statement gets `55000`, as the manual says of shared operators. The upgrade fences the readers that were rewired in spite of that, and no others.

**Other ways and wrong guesses.** A former retention of "for ever" shows that the retention came later, but not whether the view was planned before it, so it would refuse sound readers. Nor is it enough that the source's vertex is in the reader's graph: a reader that stands apart shares any equal work.

**Cost.** A new field of cohorts and of the planner's report. It takes effect when the upgrade finishes.

**Test.** `a_reader_follows_its_source_or_keeps_it_from_changing_whenever_the_retention_came` (`tidemark/tests/keeping/lineage.rs`). It was written with the fix, and only the script was seen to fail. `an_upgrade_fences_a_rewired_reader_only_if_it_has_the_old_views_operators` (`views/tests/views/rewiring.rs`) has the recall.
