# An accepted view stayed wrong, and nothing said so

**Found by** an independent test of upgrades, run by a model.

**How it showed.** The upgrade from 0.3.0 fenced a view with history, a join to bands with two open ends. After `ACCEPT` it was `running` and not `outdated`. Yet 100 new rows added 100 to its query and 50 to the view.

**Cause.** The view keeps 0.3.0's graph. Its fence was the only record of the fault, and accepting removes that.

**Fix.** `system.views` puts the recall's own tests to the stored graph of each doubted view, and `outdated` names what they find. A reader whose graph is sound is not marked, nor is a view that only shares a condition on `now()`.

**Not chosen.** Marking every doubted view would name sound ones for good, such as those accepted after an earlier upgrade. Storing the reason needs a new field.

**What is left.** The view still miscounts, as its owner has chosen its history over a new graph. An heir would need the faulty state to fit the sound graph, and was not tried.

**Cost.** A read of `system.views` decodes the graph of each such view, and binds its query.

**Test.** `views/tests/views/rewritten.rs` accepts each recalled view and demands the mark. `scripts/bugs/mended/accepted_view_stays_wrong_unmarked.py` does so after a real upgrade, and fails without the fix.
