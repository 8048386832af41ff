# Files that come back as they went out

## The problem

`load` was written for spreadsheets and `export` for other databases, and nobody had put one after the other with
awkward rows. Of six rows with empty text, blanks and only NULLs, three came back. Parquet's values went through the
library's display code, which wraps INT96 outside 1677 to 2262 and has no months in an INTERVAL.

## A line of empty fields

`,,` is a gap in a spreadsheet and a row of NULLs from `COPY`. The same bytes must mean both.

| option | why not |
|---|---|
| Always a row | Spreadsheets' trailing gaps become rows, silently. |
| Always a gap, with a note | That was the loss. |
| Export such a row with `\N` | Other readers take that for text, and a table of text has no safe spelling. |
| End the export with `\.` | pandas reads it as a row. |
| Always quote the header | It changes every export, for the few that need it. |

So `export` quotes the header only if the result has such a line, which means nothing to other readers, at the
price of copying the file once. Other files are judged by their dialect and the table, and refused if still unclear.
The `csv` crate hides empty lines and quotes, so records are now read with its own `csv-core`. That also made the
sentinel row unnecessary, by which we had found unclosed quotes.

**A wrong guess.** A first line that names only columns seemed sure to be the header. But names match loosely, so
under `;` the pandas header `,n` is the one column `n`, and `0,7` loaded as 0.7. An existing test caught it.

## Parquet

Reading the two twelve-byte types twice, with different hints, would recover both halves. Declaring them as plain
bytes in a copy of the footer needs one reader. Times keep the text that they had wherever it was right, since a
load is known by a digest of its rows' text, and another spelling would have loaded old files a second time.

## What a load counts

Rows with the same key are counted in the client, from 16 bytes a row. Refusing them would break files that are
logs of changes. A table with a key no longer resumes from the ledger: its rows may have been deleted since, and
sending them again doubles nothing.

## Knowing an edited file

A sample of 32 rows missed a file that kept under a fifth of them, and those rows were then there twice.

| option | why not |
|---|---|
| Look the rows up in the table | It needs `SELECT`, scans the stream, and misses expired rows, which views still count. |
| Keep every row's hash | A billion rows would put gigabytes in a keyed table, to be read by each later load. |
| Refuse any change under a known path | A file that is overwritten daily would need `--again`, which also gives up resuming. |

So the last load from each path keeps the 65,536 smallest hashes, about 1 MB, which only the next load from
that path reads. Under another path equal rows may be chance, as in two days' `shop, price`. The file's own
repeats estimate that chance, so a file of unique rows is suspected from two of the 32 on, where it took 17.

The sample of each path has since given way to [a stricter rule](known-files.md).

## Two backups, one place

A conditional put is not in every S3-compatible store, and a lost reply makes its own retry fail. Writing a claim
with a unique name and then listing needs only a consistent list.
