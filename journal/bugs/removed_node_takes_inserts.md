# A removed node took inserts

**Found by** an independent test of the operator's commands, run by a model.

**How it showed.** An administrator's open connection to a removed node could still insert. The rows were saved, but the manual says that such a node refuses clients.

**Cause.** [The refusal](removed_node_ignores_revoke.md) comes from the meta group, which that role's plain insert does not ask.

**Fix.** A node that knows of its removal sends nothing to a region's leader (`57P03`).

**Cost.** None.

**Test.** `a_removed_node_honours_a_revoke_and_turns_clients_away` in `crashes`.
