# Schemas, plain views and temporary tables

## The problem

dbt failed at its first statement. We logged a dbt project against PostgreSQL to see all that it sends: three-part names, `CREATE SCHEMA`, plain views, temporary tables,
renames and comments in one block, `information_schema` after a definition in that block, and `pg_depend`.

Everything in the catalog knew a relation by one text, and about 200 places ask what kind a relation is. Any of those could take a new kind for a keyed table, or for a view to fill.

## Names

| option | why |
|---|---|
| A type with a schema and a name | Grants, logged changes and the `system` tables all have one text, so formats 1 to 3 would need a migration. Not built. |
| One text, with a zero byte after the schema | No name can collide, but each message that quotes a name would break the wire protocol. Not built. |
| One text, `s.t` | Taken. It can collide with `"s.t"` in `public`, so the catalog refuses whichever of the schema and that name comes second. |

A command's names are resolved once, as it starts. Until then they do have the zero byte, so a command that forgot to resolve a name with a schema finds nothing, and never the wrong table.

Schemas, default privileges and comments are kept with roles and grants. Those already go through transactions, backups and `recover`, so they needed no rule of their own.

## Plain views

| option | why |
|---|---|
| A materialized view that is never filled | Whatever follows a table's readers would fill, suspend or hold for it. |
| A list of their own | Drafts, grants, renames and `pg_catalog` would each need a second case. |
| A relation that is a view, and has no sources | Taken. Epochs never meet it. Only `DROP`, `ALTER` and rights follow what it names. |

It records each name's relation by id, and that relation's columns by number. So renames and new columns change nothing for it, and we never have to rewrite SQL.

A materialized view over a plain one copies its definition, and reads its tables as its own sources. Its state then rests on nothing that can change.

## Temporary tables

Keeping their rows in the gateway would have needed a second way to scan, update and spill. They are ordinary tables in a schema that is named after a node and a random number.
Dropping them as a connection closes would miss a killed node, so the only rule is a sweep: each node drops those of its schemas that no connection has.

A node that is merely down keeps its tables. It may be cut off with its connections open, and then a name would come to mean a lasting table of the same name.

## Under faults

| under | what happens |
|---|---|
| A kill | All of it is in the catalog. The node sweeps its temporary tables when it is back. |
| A fill, expiry, `TRUNCATE` | They see only tables and materialized views. |
| Replacing a materialized view | Its plain readers move to the new one as that takes over. They must keep the columns that they use. |
| Backup and restore | They carry all but temporary tables. |
| `recover` | They are as the recovered catalog has them. |

## A rule that went

A block could not read what it had created, though a text without `BEGIN` could. Temporary tables are mostly used in blocks, and the code for reading them was there, so we deleted the refusal.
