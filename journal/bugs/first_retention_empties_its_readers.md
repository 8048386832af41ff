# A first or shorter retention empties a view's readers

**Found by** an independent test of views, run by a model. 0.3.0 has it too.

**How it showed.** `daily` read `load` and had 60 days. `load` was replaced with the same query and a retention of 7 days. The statement succeeded, and `daily` had 7 days.

**Cause.** Only what had expired under the old retention counted as history. No view had any, so the reader was filled again from the new view, whose rows expire by that very statement.

**Fix.** Before it is logged, such a replacement reads the old view. It gets `55000` if a row is past the new retention, or will be within ten minutes, unless it says `forget_expired`. If the view cannot be read, it gets that error.

**Not chosen.** The catalog does not know the oldest time of a view without a retention, so a rule there would refuse harmless statements too. Letting the readers keep those rows would need an exchange that skips them, and was not built.

**Cost.** One scan of the view. A backfill that waits over ten minutes for its start can still take the rows that expire meanwhile.

**What a try of the fix found.** An infinite time got `0A000`, which is mended. The statement is refused even if every reader filters those rows out, and a failing or suspended view must be mended first.

**Later.** Only the old view's times were read, so [a query that also changed them](retention_on_changed_times_empties_readers.md) still took rows from the readers.

**Test.** `view_expired.slt`. The finder's script showed the bug on the build before, and holds now.
