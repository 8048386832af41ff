# A subscription went on under old columns

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** A view's columns `(id, low, high)` became `(id, high, low)`. The feed went on below its old header.

**Cause.** Only the columns' types were compared.

**Fix.** Their names are compared too, so the feed ends with `55000`.

**Cost.** Renaming a column ends a feed too.

**Test.** `a_subscription_ends_when_columns_of_one_type_change_places` in `gateway/tests/clients/subscribe.rs`.
