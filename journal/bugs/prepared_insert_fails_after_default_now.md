# Prepared insert fails after default now

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** After `ADD COLUMN ... DEFAULT now()`, each prepared `INSERT` failed once with `XX000`.

**Cause.** The epoch was chosen for the old plan. Two special cases mended that for a new plan, and needing an epoch at all was neither.

**Fix.** `bind_for_run` chooses the epoch again whenever the new plan needs more. It replaces both cases.

**Cost.** None.

**Test.** `a_prepared_statement_takes_an_epoch_once_it_needs_one` in `gateway/tests/clients/names.rs`. It was written with the fix, so only the script was seen to fail.
