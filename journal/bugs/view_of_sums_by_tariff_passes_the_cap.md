# A view of sums over a tariff's periods took its node past `--memory`

**Seen.** With 40,000 readings and a price for each hour, a node at `512MiB` passed 1.8 GiB, and did so again after each restart.

**Cause.** The planner made the join a rollup, with the period as a filter. A rollup's probe pairs each new fact with every row of its
key, which was 200 million pairs here. It listed them all, and then made a cell for each.

**Fix.** A probe now joins 32,768 pairs at a time, so a stored graph needs little memory. It still tests every pair. From format 6 the planner
makes no rollup where a key has many rows and a condition picks among them. The join that it makes instead searches the periods, and can pause.

**Tests.** `costs.rs` in the tests of `views` has both plans, and `scripts/bugs/mended/view_of_sums_by_tariff_passes_the_cap.py` watches the memory.
