# One saved DELETE overflowed the stack of node after node

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** Views had `(site, kind) IN` with 3,000 pairs. A `DELETE` of 20,000 rows aborted each node that read
it, again after every restart.

**Cause.** The planner makes that list a chain of ORs. A large correction was evaluated on threads of its own, which had
the default stack of 2 MiB.

**Fix.** Corrections use the same threads as the other stages. All threads that plan or evaluate have one size of stack,
64 MiB. That is four times what the last release had, so the deepest view that it could store fits too. New views have a
[limit](long_list_overflows_stack.md).

**Wrong turns.** Balancing the chain would not help the graphs that are already stored, and would change those that an
upgrade compares.

**Cost.** Address space. A stack takes memory only where it is used.

**Test.** `a_large_delete_passes_through_views_with_long_lists`.
