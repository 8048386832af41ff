# A reader that was being filled thawed expired rows

**Found by.** An independent test that followed up earlier testers' leads, run by a model.

**How it showed.** A view with a retention dropped a late row while a reader of it was being filled. Another reader then
failed, and the late row was deleted. The new reader had -98 for 2, for good.

**Cause.** A failing reader stops the source's clock. For a reader that is being filled, the time to stop at was the start
of its fill, and that was applied to the source too. The source's clock went back, so a frozen group took the deletion of a
row that it had dropped.

**Fix.** Each vertex stops at the time that it had in the last epoch.

**Cost.** None.

**Test.** `a_reader_that_is_being_filled_does_not_thaw_its_sources_expired_rows`.
