# `UPDATE` and `DELETE` wait for a fill

**Found by.** A reading of the code, by a model.

**How it shows.** A correction of a stream returns only once every view of that stream has been filled, and gets `40001` after five minutes.

**Cause.** A filling cohort has only the rows above a position in each region, and that moves with every epoch. So the stream is frozen.

**Not fixed.** Three designs were worked through, and none was built:

- Giving the cohort every deletion. Sums would commute, but a minimum or a top cannot lose a row that it has not been given.
- Sparing it the rows that it has not read. Readers see deleted rows without their positions, and the writer cannot know how far the fill will
  be in the accepting epoch. A rescan would also give a top some rows that the fill brings again.
- Starting the fill again after each correction. One correction a minute would then keep a large view from ever being created.

[The script](../../scripts/bugs/open/correction_waits_for_a_fill.py) is an expected failure.
