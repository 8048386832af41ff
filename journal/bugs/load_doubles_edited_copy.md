# An edited copy of a short file was loaded whole

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** A file of 30 rows was loaded, corrected in one value, and loaded under another name. The table had 60
rows.

**Cause.** A file of under 32 distinct rows was never taken for an edition, and shared rows were counted against a full
sample of the earlier file.

**Fix.** The share is of the shorter file, among the hashes that both samples cover, whatever the sizes. A file that
opens with the same 32 distinct rows is an edition too. A sample still cannot notice a few shared rows under another
name: only a primary key can.

**Cost.** Short files that really share over half their rows now need `--again`.

**Test.** `an_edition_is_known_however_short_it_or_the_earlier_file_is` in `tidemark/tests/commands/files/counting.rs`.
