# Block drops a renamed table

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** A transaction dropped or truncated `staging`. Another renamed it to `live` and wrote to it. The first one's commit then destroyed `live`.

**Cause.** A step kept ids, and forgot the names by which it had found them.

**Fix.** Each step keeps its `Premises`. The gateway checks them at the commit, and the meta group again as it makes the change. See [the rule for names](../names-at-commit.md).

**Cost.** The commit gets `40001`. The second check is a field of format 5, so until an upgrade is finished a rename during the commit itself can still pass.

**Test.** `a_transaction_and_a_change_of_its_names_have_a_serial_order` in `gateway/tests/clients/names.rs`. It failed on this case before the fix.
