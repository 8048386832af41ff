# A reused name made a block of definitions do nothing

**Found by.** An independent test of the fixes to transactions, run by a model.

**How it showed.** Under a `write_id` that was already saved, a block of only definitions whose first was a duplicate
succeeded without making the others. The name stayed set, so the next write was dropped as a repeat.

**Cause.** A saved name [excuses a duplicate](repeat_with_definition_never_succeeds.md), as the sign of a repeat. But
definitions alone save no name, so such a block cannot be one.

**Fix.** If the transaction ends without a write, its commit gives the error that was excused.

**Cost.** None.

**Test.** The case of `migration:1` in `definitions_together.slt`.
