# Changing a table without touching its rows

**The problem.** A table's first design was final. Values are stored by position in four forms: the log, segments, keyed rows and view state.
The last two have no types in them, and a view's SQL is bound again by name at each refill.

| option | why or why not |
|---|---|
| Rewrite the table | Hours at 3 million rows a second, and views that are filled again lose their history. |
| Give each stored form a schema version, and convert on reading | Four decoders, backlogs and deferred rows would each need casts and defaults. Pruning would go on working. |
| **A position never changes, and the binder makes the visible columns** | Nothing below `sql` knows of it. A changed column cannot prune a scan. |

A dropped column is hidden. A widened one gets a new position, and so does one that is added with a default. We first meant to read those by `coalesce`,
but a new row's NULL would then show the default. So each comes with a hidden marker, which is NULL exactly in the rows that were written without it.

A position also keeps whether it can be NULL, since a replica may flush by an older catalog, and stored graphs rest on it. A dropped `NOT NULL`
column therefore stores zeros, and a later `NOT NULL` is only a rule for writers.

A correction deletes the row as it is stored, and not as it is shown, because a join may keep all of its positions.

## Views

At a change, each reader records the columns that it knew. Whether it uses a column is read from its plan. Binding it without the column would
have been shorter, but a name can then find another table's column, and `NATURAL JOIN` changes silently.

## Writers

Every such `ALTER` commits as a transaction, and makes its table's writers wait as a replaced table's do. So no node that has missed it can
slip a row past a new check, or into a table that has given its name away, even if the gateway dies. A write names the `schema_version` that it saw.

Checking first and locking afterwards would miss rows, and locking first stops ingest for a whole scan. So a stream is scanned without the lock, and then only beyond the positions that have passed.

Grants are kept by name, and go with a rename. They cover the renamed id and later ones only: otherwise anyone could give an old table the name of a dropped one, and read that at an earlier epoch.

| it meets | what holds |
|---|---|
| A kill | It is one epoch's catalog, or nothing. |
| A fill, a merge or `TRUNCATE` | Views are bound to the columns that they recorded. A view that is created meanwhile is bound again. |
| Backup and restore | Files have the stored positions, hidden ones under names in parentheses. |
| `recover` | A lost change takes its positions and markers with it, as a lost `ADD COLUMN` does. |
