# A writer whose client paused starved

**Found by.** An independent test of the core, run by a model.

**How it showed.** With 2.5 s between its `UPDATE` and `COMMIT`, it lost all of 15 tries.

**Cause.** A turn lapsed once its client had been silent for a second.

**Fix.** That rule is gone. A turn lasts until its transaction ends or fails, for at most 30 s.

**Cost.** A client that loses twice and then idles in its transaction holds up the table's writers for that long.

**Test.** `a_turn_is_kept_while_its_client_thinks`. It fails without the fix.
