# Incremental backups, and restoring one table

## The problem

Every backup read and wrote every row. With years in a cold store that is days of work for a day's rows.

## Streams

| option | verdict |
|---|---|
| Skip a file whose checksum the place has | Writes little, but still reads everything. Replicas also give the same rows in different orders. |
| Copy segments, and skip those that are there | Merges, purges and offloads change the files but not the rows, and each replica has others. |
| Refer to the cold objects | The backup would share its fate with the store, and keep objects from being deleted. |
| Log which positions each correction touches | More replicated state, which grows, and expiry changes rows without an entry. |
| Count the rows of each range of positions | Chosen. |

A range of a region's log can lose rows but never gain one. So if it has as many visible rows as its files have, they are
the same rows. A piece without tombstones that is wholly inside knows its count, and is not read. Adjacent ranges are counted
together first, since after a merge most pieces lie across two.

Three things break that rule, and each is kept out. A move's arrival is hidden until it is enacted, so its range is not
offered for reuse. Nor is any of a held stream. And a cluster that goes back to an older copy of its folders uses positions anew,
where equal counts are likely, as producers send batches of one size. The cluster's id and the epoch do not show that. So each backup is noted in every
region's log *after* its epoch, and only a region that has the note reuses its files. A rewind forgets the notes.

## Keyed tables and view state

They have no positions. Their files end at keys chosen by a hash, and the command skips a file whose checksum the last
backup has. They are still read whole. That saves little where new keys are spread among the old ones.
Backing up the layers of `state` would save that too, but its merges rewrite old keys as well.

## The place

Each manifest lists all its files, so there is no chain to replay or to break. A claim that a killed backup leaves
must not stop tomorrow's, so claims are renewed, and lapse by the store's clock. Each try has a folder with a random name, so one that was
only paused cannot overwrite another's files.

## One table

It is loaded as a whole restore's tables are, by named writes, into a new table that is fenced meanwhile. Its views are filled
anew. Their state cannot be carried over, as it is shared with views that are not restored.
