# A repeat confirmed a schema that was gone

**Found by.** An independent test of the fixes of commits, run by a model.

**How it showed.** A named `CREATE SCHEMA` succeeded again after its `DROP`, and made nothing.

**Cause.** A repeat checked only its relations.

**Fix.** It checks its schemas too. Roles and grants are still not checked.

**Cost.** None.

**Test.** `a_repeat_neither_confirms_nor_describes_what_is_gone`.
The script showed the bug, which no release had. The test was not run without the fix.
