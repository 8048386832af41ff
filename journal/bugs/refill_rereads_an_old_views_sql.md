# A refill gave a view of 0.2.0 another meaning

**Found by** the fixer of [a like bug in restores](with_views_rereads_an_old_views_sql.md), a model.

**How it showed.** A view with the alias `asof` before `JOIN` gave 111 until its stream was truncated, and 1 for the same rows afterwards.

**Cause.** An upgraded view runs from its stored graph. A refill parses its SQL, in which 0.3.0 made `asof` a keyword.

**Fix.** The end of the upgrade quotes that word in the stored SQL of each view from before 0.3.0. A flag for the parser was rejected, since four places parse a stored query.

**Wrong guess.** We took a view without its sources' versions for an old one. An erasure clears those too, so a true `ASOF JOIN` would have been respelled. Views whose graphs have a window are now left alone, as each such join has one.

**Cost.** A field of the planner's report, in format 5. An old view with that alias keeps the bug if it has a window, or if 0.3.0 has already refilled it.

**Test.** `an_alias_asof_from_before_it_was_a_keyword_keeps_its_meaning` (views), which was not run without the fix. `scripts/bugs/mended/refill_rereads_an_old_views_sql.py` was seen to fail without it, and needs a build of 0.2.0.

**In format 6.** The word is also quoted if the stored graph has fewer window calls than the query would need now, since each true `ASOF JOIN` brings one. A view that has already been refilled has the very graph and definition of a true join that 0.3.0 erased from, so no program can tell them apart.
Both are fenced if the query makes sense either way, and are not filled again, which would only lift the fence. The same test has these cases. [The script](../../scripts/bugs/mended/refill_rereads_an_old_view_with_a_window.py) was not run, for want of a build of 0.2.0.
