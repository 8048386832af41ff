# A removed node ignored a `REVOKE`

**Found by** an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** A node that had been removed was started again. It passed `/readyz`, and saved a role's `INSERT` after the `REVOKE` had returned.

**Cause.** A change of rights waits for the listed nodes, but the meta group gave a lease to any node that asked.

**Fix.** The meta group confirms no epoch to a node that it does not list. So that node has no lease, no reads and no logins of roles (`57P03`). It is not
ready, and leaves `status` to others. Its last lease may outlive its removal, so a `REVOKE` within 5 s of one waits for the rest of that time.
`up` would have waited for such a node's `FLUSH` for ever, and now names it and goes on.

**Cost.** Clients of a node that is being retired must move once it has left `system.nodes`, and not only when it stops.

**Test.** `a_removed_node_honours_a_revoke_and_turns_clients_away` in `crashes`. The simulator demanded that a removed node be ready, and now demands that it is not.
