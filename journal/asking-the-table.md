# What `load` does where its records cannot tell

## The problem

A load's record has hashes of its rows, under the columns that it had. After a `DROP COLUMN`, a swap of two names, or most changes to a table that an old release had loaded, those say nothing of a new file. 0.4.0 recorded further hashes for up to 64 sets of columns that might be dropped, and guessed up to 16 sets for old loads. Four known issues were the cases beyond those, and each saved rows twice in silence. A fifth took a file for finished if it was ten minutes old or came through a pipe, and let half a key replace a row.

Each file also read and parsed all of its table's records, several times.

## The rules

1. A file is known by its bytes, its path, or the digest of its rows. Only those skip a row.
2. Where no record can be compared with a new file, `load` seeks 38 of its rows in the table, by the columns whose meaning has not changed. Three finds refuse the file, and `--new` settles that. So does a role that may not read the table.
3. A last line that could not be taken back is refused, and `--finished` settles that.
4. A file is compared only with the loads that an index finds for it.

| option | why not |
|---|---|
| Refuse every new file after a drop, unless `--new` is said | It is the shortest rule, and would stop every daily job for good after one `ALTER`. |
| Call such files new, and narrow the promise | They would be doubled in silence, as before. |
| Record a hash of single rows without each column | It gives values away, and is one more guess. |
| Also drop the guess at an old load's types before a widening | Tried. The very file that 0.3.0 had loaded was then refused, which stops `load *.csv`. It stays. |

The hashes for sets of columns and the guessed sets are deleted.

## Many files

A first reading of a file looks up the hashes of its rows, runs and first lines in an index of the records. Only the hits are read and compared, with the loads of the same path, up to 100 much longer ones, one for each set of columns, and all of old releases. A file of over 4 MiB skips that reading while it would cost more than the comparisons.

The index lasts for one command. The ticket, which already ordered the starts of loads, carries the token of the last command, so one that finds its own need not read the records again.

400 files of 96 rows, one node, on a busy machine, one run each. The new command was a development build, and the old an optimized one.

| the command's CPU | 0.4.0 | now |
|---|---|---|
| All files are new | 71.5 s | 3.9 s |
| All are known | 21.0 s | 2.8 s |

**A bug of the change.** A command noted its own record in the index before the commit. If a rival committed the same record first, the next try did not find that to be news, and saved the file again. Two existing tests of racing loads caught it.

## What it costs, and what is left

- After a drop, each new file costs a scan of the table, unless `--new` is said. A table whose rows often repeat needs that flag for good.
- Commands that take turns on one table each read all records for each file, though they parse only the new ones.
- Files that share most of their rows, such as daily lists of the same meters, are all hits for each other.
- An overlap of less than about a fifth, away from the file's ends, goes unnoticed, as it does without a drop.
