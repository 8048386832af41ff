# A rerun after a longer copy doubled rows

**Found by.** An independent test that followed up earlier leads, run by a model.

**How it showed.** A load was interrupted, a much longer copy of its file was loaded, and the first command was run
again. Its rows were there twice.

**Cause.** The longer load deleted the record that it took over from, and its own sample was too thin to recognise the
short file.

**Fix.** The record stays, and names the one that counts its rows from then on. Either command can go on under that one.

**Wrong guesses.** Marking the old record as finished would report rows as loaded that are missing, if the longer load
is interrupted too.

**Test.** `an_interrupted_load_is_remembered_when_a_longer_copy_takes_over` in
`tidemark/tests/commands/files/overlaps.rs`.
