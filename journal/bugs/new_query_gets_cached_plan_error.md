# New query gets cached plan error

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** Just after a view had gained a column, a new `SELECT *` with a parameter got `0A000` on another node.

**Cause.** Parse described the statement by the node's known catalog, and Execute ran it by the current one.

**Fix.** A query whose columns are told before it runs is prepared by the current catalog. Announcing replacements would have left out a node that is briefly away.

**Cost.** One more question to the meta group for each Parse of a query that takes an epoch.

**Test.** `a_replaced_view_is_neither_run_nor_described` in `tidemark/tests/crashes/missed_definitions.rs`. On 0.3.0 it fails before it reaches this case, so only the script was seen to show it.
