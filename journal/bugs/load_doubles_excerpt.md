# `load` added an excerpt of a file that it had loaded

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** After a file of 30,000 rows, eight of ten excerpts of 1,000 were loaded again under other names.

**Cause.** A load was known by its 32 smallest hashes, of which an excerpt has one or none. Two earlier fixes had changed how the
few shared hashes were weighed, which cannot make up for having none.

**Fix.** Every load into a stream keeps the 65,536 smallest hashes of its values. The small sample now also has the first and the last
row, and says which large ones to read: those with a row of the new file, and those that are too thin to have one. Both sides are then
compared in the range of hashes that both cover (`files/overlap.rs`). The shared rows are the load's if chance cannot explain them, and
they are a tenth of the shorter side or 32 in a row. If chance does explain them, that overrules the small sample, which refused
new files for two shared hashes.

**Not chosen.** Refusing for any overlap beyond chance. Files with one row for each meter have no repeats to estimate chance from, yet
share the rows of meters that stand still. Those are scattered, and a real overlap is a run. Reading every large sample would make each
load read up to a megabyte for each earlier one.

**Cost.** Up to 1.2 MB more in `tidemark_loads` for a load, which a file that grows keeps only once. Up to 100 such samples are read
for a file. Neither was timed. A new short file that has only rows of a long one without repeats needs `--again`. A stream's rows have no
identity, so a few scattered rows under another name, or a single one, are still taken as new.

**Test.** `a_part_of_an_earlier_load_is_known_whatever_their_sizes` and `files_whose_rows_are_alike_by_chance_are_new` in
`tidemark/tests/commands/files/counting.rs`.
