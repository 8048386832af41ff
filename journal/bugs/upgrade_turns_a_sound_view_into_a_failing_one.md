# An upgrade replaced a sound view with one that failed

**Found by.** An independent test of the fixes to SQL and clients, run by a model.

**How it showed.** A view with a subquery behind an OR failed with `22007` some seconds after an upgrade from 8ad98c4.

**Cause, fix and test.** The review filled it anew, with [a guard that made a NULL](guard_invents_a_null_that_fails.md).
That page has the rest.
