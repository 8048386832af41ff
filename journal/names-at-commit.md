# A statement keeps what it took its names to mean

**Problem.** Some twenty bugs had one cause. A plan or definition kept only ids. Whether it was still fresh was then asked of those ids, and its rights of a second walk through another catalog.
So a `DROP` took a renamed table, rows went to a hidden one, and views hid a `REVOKE`.

**Choice.** Whatever resolves a name records what the result rests on, and that record is checked where the statement takes effect.

| statement | keeps | checked by |
|---|---|---|
| A read | `Reads`: each view that it goes through, with its sources | Its gateway, against today's grants |
| A write | `Binding`: its table's version, the names before it in the path, and its privileges | Its gateway, and again whenever a region finds that one's catalog too old |
| A definition | `Premises`: the names of its relations, and the schemas of its new names | The meta group, in the step that makes the change |

**Not chosen.** None of these was built.

- One record for all three. They take effect in three places, and only the last is stored.
- A question to the meta group for each write. Streams take writes without that group today.
- Telling the regions of a hidden table only if some node has not answered. That saves entries, but trusts what a node knows after a restart.
- Locking the namesakes while a table is created. One tenant's new table would stall all other tenants' writes. Only the writes whose path has the new name [wait for it](bugs/insert_goes_to_hidden_table.md).
- Running a lone `DROP` as a transaction, which needs no new format. It would need a region's log and working epochs, and `DROP` is how one gets those back.
- Comparing versions in place of names. A plain view's version starts again when it is replaced, and a new default would stop a `DROP`.

**Test.** `a_transaction_and_a_change_of_its_names_have_a_serial_order` crosses statements, changes and kinds of transaction. Each outcome must equal that of a serial run.
