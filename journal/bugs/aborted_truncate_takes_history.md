# A TRUNCATE that never committed took a view's history

**Found by.** An independent test that followed up earlier testers' leads, run by a model.

**How it showed.** An unreadable sector failed the fill for a block's `TRUNCATE`. The block then failed too, but the
view had been stopped and its state freed.

**Cause.** `give_up_fill` let the truncation go on without its views: it freed the state of all that needed the fill,
before anyone knew whether the block would commit.

**Fix.** A fill that is given up fails its statements, and leaves every served view as it is. Entries of earlier
formats keep their old outcome.

**Cost.** A `TRUNCATE` whose views cannot be filled now fails, where it used to succeed and suspend them.

**Test.** `a_truncation_whose_fill_fails_leaves_its_rows_and_its_views`.
