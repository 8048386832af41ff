# A view that its gateway could just plan overflowed the stack in the epoch

**Found by.** An independent test, run by a model.

**How it showed.** A view compared rows of about 16,100 values. Nodes that never saw the statement aborted, again after
each restart.

**Cause.** Only the stack limited a view's depth, and the epoch plans a few frames deeper than the gateway.

**Fix.** New views have limits on [rows](long_row_comparison_kills_node.md) and
[conditions](long_list_overflows_stack.md). Stored views are exempt, and have [four times the
stack](delete_overflows_stack_on_every_node.md).

**Cost.** Such a view is refused with `54001`.

**Test.** `conditions_that_would_make_too_long_a_chain_are_refused`.
