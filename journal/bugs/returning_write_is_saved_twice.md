# A write with RETURNING was saved twice after an ALTER

**Found by.** An independent test of writes, run by a model.

**How it showed.** After `ADD COLUMN`, one call of asyncpg's cached `UPDATE ... RETURNING *` added twice.

**Cause.** The result's type was compared after the commit. Drivers answer that error by sending the statement again.

**Fix.** It is compared as soon as the write is bound, before any row is gathered.

**Cost.** None.

**Test.** `a_write_whose_result_has_changed_its_type_is_refused_before_it_is_saved`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
