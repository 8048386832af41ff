# Old epoch is copied into hidden table

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** Under `read_epoch`, `INSERT INTO readings SELECT * FROM public.readings` doubled the live table, though a temporary `readings` had been created for the rows.

**Cause.** Today's table was sought only if the old catalog had none of that name.

**Fix.** It is also used if its name comes earlier in the path. Such a statement is bound on every run, as the old catalog's version says nothing of today's names.

**Cost.** One binding and one question to the meta group for each such `INSERT`.

**Test.** `an_old_epoch_is_copied_into_the_table_that_has_the_name_today` in `gateway/tests/clients/names.rs`. It was written with the fix, so only the script was seen to fail.
