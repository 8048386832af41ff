# One epoch for a transaction, and OIDs that last

## The problem

Three bugs showed that `REPEATABLE READ` took its epoch only where a plan happened to need one, and that a draft showed numbers that did not last.

| seen | cause |
|---|---|
| An upsert, `INSERT` or `COPY` before the first read overwrote another's later `v + 100`, and committed. | It found no held epoch, so nothing guarded it. |
| `pg_class` listed tables that the held epoch lacks. | The catalog's tables become constants, so their plan needs no epoch. |
| A new table's OID changed at its commit. | It followed from a provisional id. |

## The epoch

The first read, query of a catalog table or keyed write takes the epoch, and all later statements use it.

| option | why |
|---|---|
| Take it at `BEGIN` | `SET TRANSACTION` can still follow, and PostgreSQL takes its snapshot at the first statement. |
| Take it at every first statement | A transaction that only appends to streams conflicts with nothing, and would pay a call to the meta group. |
| Guard earlier rows by the epoch of the later read | The other's update may lie between the two. |
| Take it where the answer or a conflict depends on it | Taken. |

`current_setting`, `to_regclass` and the like take no epoch by themselves. An earlier fix for `pg_catalog` was undone because `load` needed the current list
inside its transaction. That transaction now [holds no epoch](bugs/load_waits_for_its_own_connection.md).

## The OID

| option | why |
|---|---|
| Refuse to show it | Drivers find a table's columns by its OID, in the transaction that has created it. |
| Give the relation its real id at `CREATE` | An id outside an open transaction counts as dropped, so every idle block would need one in the meta group, with renewals. |
| A random OID, checked at the commit | `load` remembers dropped tables by their OIDs, so one must never come again. |
| Use up an id when a statement first asks, and store it with the relation | Taken. |

The id comes from beginning a transaction in the meta group and giving it up, so there is no new log entry. A transaction that asks for no OID pays nothing.
An earlier attempt kept the numbers in the draft, and lost them at a `ROLLBACK TO`. They are now the transaction's. If `IF NOT EXISTS` meets another connection's table
after the OID was shown, the transaction gets `40001`.

A kill before the commit wastes the id. After it the field is part of the relation, so backups and `TRUNCATE` keep it. A restore keeps the counter of ids and `recover` advances it,
so the OID is not given again. Fills and expiry do not read it. A view that is replaced by a statement gets a new OID, as before.
