# How `load` knows a file

## The problem

A stream's rows have no identity, yet `load` promises to save each row of a file once. Five known issues said otherwise, and
about twenty bugs before them had each been mended with one more way to recognise a file. The cause they shared: a path
whose file gave other rows was taken for a new file unless something proved it old. So every new way for the same file to give
other rows, such as a flag, a column or a release's reading, doubled them until it got a case of its own.

## The rule

1. Rows are skipped only if the file begins with exactly those of a load, by a digest of 128 bits.
2. A known text, or a known path, that gives other rows is refused.
3. Samples of rows can refuse a file. They never skip a row.
4. Any other file is new.

| option | why not |
|---|---|
| Refuse every unknown file without a flag | A job that loads a new file each day would always give the flag, which then guards nothing. |
| Let a known path take a file that shares no sampled row | That was the old rule. A file with a column filled in shares none, and one kept row in a million is missed. |
| Tell a reused name by its inode | An editor saves under a new inode, and `curl -o` writes new rows into the old one. |
| Look the rows up in the table | It needs `SELECT`, scans the stream, misses expired rows, and cannot tell a loaded row from one that is alike. |

The price is paid by a job that writes new rows under one name each day. It must date the name, or send the file through a pipe.

Release 0.1.0 recorded no truncation, so skipping by its records was a guess. A match with one is now refused.

The rule made needless the second large sample, which each path had, the guessed widths of old loads, and the cases for a path of 0.1.0.
`load` writes half as much to its table for a large file. The old samples stay there, unread.

**A wrong guess.** We expected to delete the digests of other readings too: without `--null`, in the other date order, in fewer
columns, and as earlier releases read a file. But the rule covers those only under the same path. Under another name they are all that
keeps a file from counting twice, and the first that we took out failed its test. So they stay, and the code has not shrunk.

## Tables that change

A row's hash is of its cells in the table's order, as the table's types read them. So in 0.3.0 nearly every `ALTER TABLE` made known rows new.
One case, an added column, had a module of its own, which knew only whole loads.

Now a load records its *shape*: for each cell, the id, name and type of its column. A column that is left to its default has that default's value, or counts as absent if that is new each time.
A later file is read once more under each shape that would hash it differently, and every test of a load uses that reading. The module for added columns is gone.
A match in another shape skips rows only if that shape has all the file's values. If the file fills a further column, or has other digits for a widened one, it is refused.

| option | why not |
|---|---|
| A hash of values under columns' ids, with no shape | It survives the drop of an unused column, but no other change. It also leaves all earlier records unreadable. |
| A hash of each cell of the sampled rows | It would also serve a file that lacks a dropped column. But a hash of one small value gives the value away, to any role that may load. |
| Refuse every file after a change | Each daily job would need `--again` for good. |

It costs one more pass over each file, in the command alone, for each earlier shape. Each value that a default has given is a shape, but only for a file that fills its column. A record grows by about 35 bytes a column.

If a load filled a column that is now dropped, a file without that field is [known by runs of its rows, or by all in any order](bugs/file_without_a_dropped_column_is_doubled.md).
A load by 0.3.0 has no shape. We [try the columns that it may have had](bugs/known_older_loads_are_misjudged.md), and [the types](bugs/older_load_is_doubled_after_a_widening.md).

## Loads that race

A file is hashed at the lengths of the loads that were recorded when its check began. Reading it again for every later load
would starve the longest of many parallel ones. So each record has the hashes of its first row in every reading, and of the head of its
text. A file that begins with that load must share one of them, and only then is it read again.
Any other late load is compared by its large sample, which is saved in one transaction with its record.

## Half a line

`2,2` at a file's end is a finished row or half of `2,231.5`. Refusing it would refuse many finished files, and leaving it out would lose their
last row. So it is loaded, and the record keeps the text's length and the digest of the rows above.

If a later file has those rows and another last one, it is read once more up to that length. If that gives the load's digest, the line
has gone on, and we have the half row without having stored it. Storing it would show values to roles that may only insert.

One transaction deletes one row with those values, adds the whole row, and replaces the old record with the new one.

| event | what happens |
|---|---|
| A kill | The transaction is whole or absent. The history check's files end in half a line every other time. |
| The first command has not saved the half row yet | Its record is gone, so it stops. Nothing is deleted. |
| The row has expired, or was changed by hand | The file is refused. Views may count the half row, or the table may have the whole one. |
| `TRUNCATE` | The record is forgotten with the rows. |
| A fill, backup, restore or `recover` | It is an ordinary correction with a write to a keyed table. |

The refusal of a file that is seen to be open for writing stays. It keeps a wrong value from ever being shown, and needs no right to delete.

Deleting cannot undo a row that has replaced another, or that only views have. Such a line is refused while its file is under ten minutes old.
Some limit is needed: a finished file and one whose writer has paused have the same bytes and times, and the first must load in the end.
So a row that it then replaces [is kept, and comes back](bugs/half_line_that_looked_finished_loses_a_row.md).

## What no program can tell

In each case two histories give the command the same bytes, flags and records, and need opposite answers.

| the file, under a new name | is old if | is new if |
|---|---|---|
| shares a few rows with a load | they were exported twice | they happened twice, as when ten of 5,000 meters stand still |
| has a load's rows with every time an hour later | it was respelled, and given the wrong zone | it has the next hour's readings, and no value has changed |
| is an excerpt or another spelling of a load from before format 3 | it is | that load had other rows: its record has only a digest, and hashes of 32 rows as they were spelled, none of which the file has |
| goes on from the only line of a load, which had no end | that line was half-written | the load was `1,5`, and this file begins with `1,50` |

Skipping would lose new rows for good. Refusing would stop a daily job each day. Loading keeps every row, and one that is there twice can be
found and deleted. So these files are loaded. A table with a primary key has none of these doubts.

## The repeated hour

`--clock-change in-order` looked only at rows inside the repeated hour, and so could not see which way a file runs.

| option | why not |
|---|---|
| The direction of the step into the hour | In a file sorted by meter, that step can be the jump to the next meter. |
| Hold the night's rows back, and decide then | Two hours of a large export need not fit in memory. |
| Halve the rows of a repeated hourly time | A file sorted by local time and then by meter has both of one meter's rows first. |

So the direction is that of most steps so far, and the first pass, which saves nothing, refuses the file if its end shows otherwise.
Hourly rows are halved only if no column shows the meters to be uneven between the halves.

Rows that pass through the hour once, and go on, are refused: they may be of either pass. At first they were taken for the earlier one unless the hour's very end
followed. Of 1,000 hourly files with two of seven readings missing, 53 then had a wrong instant.

## When a file under a new name is suspected

It is refused if it has any of these:

- The load's first 32 rows, if those all differ.
- 32 of its rows in a row at its beginning or end, as when two exports meet.
- About a fifth of the shorter file's rows, and at least two. If both have under 32 rows, it takes over half.
- All its rows under another `--null`, `--date-order` or `--decimal`, in any format.

The shared rows must be clearly more than chance would give, going by how often rows repeat within each of the two. These rules see 65,536 sampled
rows of the longer file, so an excerpt of ten million rows needs about a thousand to be noticed. Of the loads that are much longer than a file, it is compared with the
100 longest in this way. Others are known by 32 sampled rows. So are loads from before format 3, and only in their own spelling or that of `export`.
