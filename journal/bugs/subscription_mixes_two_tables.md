# Subscription mixes two tables

**Found by.** An independent test of the release, run by a model.

**How it showed.** Under `read_epoch`, a subscription gave one table's rows, and then the changes of its namesake in another schema.

**Cause.** The rows were bound at that epoch, and the name to follow in today's catalog.

**Fix.** Both use the first epoch's catalog.

**Cost.** None.

**Test.** `a_subscriber_follows_the_table_that_had_the_name_at_its_first_epoch` in `gateway/tests/clients/subscribe.rs`. It was written with the fix, so only the script was seen to fail.
