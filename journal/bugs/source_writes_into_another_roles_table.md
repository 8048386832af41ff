# Source writes into another role's table

**Found by.** An independent test of rights, run by a model.

**How it showed.** A role made `pay_rejects` in advance. It then read the bad records of the source `pay`, and could drop it.

**Cause.** Only the table's shape was checked.

**Fix.** Its owner must have the rights of the owner of the source's table.

**Cost.** To give rejects to another role, grant them, or hand them over after `CREATE SOURCE`.

**Test.** `rejects_are_found_by_the_path_and_stay_fit_and_private` in `tidemark/tests/kafka/names.rs`. It was written with the fix, so only the script was seen to fail.
