# Unnesting one array passed the cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** `sum(kwh[i])` over `generate_subscripts` of one row of 140 kB had a node of 1 GiB killed.

**Cause.** DataFusion's operator makes all that one row gives at once, with a copy of the other columns for each element.

**Fix.** An operator of our own ends a batch at 1 MiB of repeated values, also in the middle of a row.

**Cost.** Its speed was not measured. The array is still copied for each element, so the time is still its square.

**Test.** `an_array_is_read_beside_each_of_its_elements`. Without the fix its node of 256 MiB took 603.
