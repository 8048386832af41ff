# `version()` in a view differs among two releases

**Found by** a reading of the code when the version was raised, by a model.

**How it showed.** A view with `version()` got another graph from this release than from 0.3.0, in a test of the planner. No cluster was run.

**Cause.** The binder makes the call a constant. Among two releases each node plans a new cohort for itself, so one view would have had rows with either text, and could have retracted a row with the other.

**Fix.** A cohort that is planned by the rules of format 4 gets the text of 0.3.0.

**Cost.** A view that is created during the upgrade names 0.3.0 until it is backfilled again.

**Test.** `a_cohort_of_format_4_has_the_version_of_its_release` in `views/tests/views/format_4.rs`. It fails without the fix.
