# A view that 0.2.0 left failing on 'infinity' failed for good

**Found by.** An independent test of upgrades, run by a model.

**How it showed.** A view cast a text to a date, and a row with `'infinity'` failed it. After the upgrade to 0.3.0 its query succeeded, but the view went on failing, even once the row was deleted. It held its stream's expiry for ever.

**Cause.** 0.3.0 taught the cast that word in place. The view had stored an error for the row, and the deletion took back a value.

**Fix.** A view of format 3 that casts a text to a time keeps the old cast, and so heals as it did. The review calls it changed, so it is filled again, or passes its history to an heir, as soon as it can.

A view that 0.3.0 has already run cannot be given the old cast back, since it may have taken such rows as values too. If it still has the old error once the upgrade is finished, it is
fenced, and filled again if it has no history.

**Not fixed.** If such a view [has history](../../scripts/bugs/open/view_that_failed_on_infinity_loses_history.py), only `forget_expired` mends it. Its state has had the deleted rows subtracted, and nothing says which they were.

**Wrong guesses.** Dropping the old errors would have served those subtracted rows as groups. Giving the old cast to every graph of format 3 would have broken sound views that 0.3.0 has run,
and parted nodes of two releases. A new field could not mark the others, as format 4 is in force during their first epochs. So the mark is their standing.

**Cost.** After an upgrade straight from 0.2.0, views with such a cast are filled again. One whose history no heir can take stays outdated, and fails while a row has `'infinity'`.

**Tests.** `keeping/infinity.rs`, on archives that the released 0.2.0 and 0.3.0 wrote. The first fails with 0.3.0.
