# Racing `ON CONFLICT DO NOTHING` got `42501`

**Found by.** An independent test of clients, run by a model.

**How it showed.** Loaders without `UPDATE` got it in 90 of 120 statements.

**Cause.** Such a role's rows are rejected if their key exists, and every rejection was put down to rights.

**Fix.** Under `ON CONFLICT` it is a conflict, so the statement runs again.

**Cost.** None.

**Test.** `inserts_that_skip_present_keys_may_race_without_the_right_to_update`. It fails without the fix.
