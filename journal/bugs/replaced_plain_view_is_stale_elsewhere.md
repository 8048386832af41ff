# Replaced plain view is stale elsewhere

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** After a plain view of constants was replaced, other nodes still read the old values, and saved them.

**Cause.** A plan that read no table took no epoch, and so ran by whatever catalog its node knew.

**Fix.** A plan that names a view takes an epoch.

**Cost.** Reading such a view needs the meta group, as other reads do.

**Test.** `a_replaced_view_is_neither_run_nor_described` in `tidemark/tests/crashes/missed_definitions.rs`. It fails on 0.3.0.
