# Renamed view is never replaced in a block

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** A block that replaced a renamed plain view always got `40001`. So did reading a block's new view after renaming its table.

**Cause.** Both took the block's own change of a version for another connection's.

**Fix.** A plain view's replacement takes nothing from the old one, so its version is not compared. A block's new views follow the versions that its own steps make.

**Cost.** None.

**Test.** `a_transactions_own_definitions_do_not_overtake_its_writes` in `gateway/tests/clients/names.rs`. It was written with the fix, so only the script was seen to fail.
