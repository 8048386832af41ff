# The fill for a TRUNCATE counted a late change

**Found by.** It was suspected from reading, and shown by an independent test of the core, run by a model.

**How it showed.** `TRUNCATE` of an empty stream filled a view with a retention and its reader again. Meanwhile the reader's first row, which was of another stream, expired and got
a late reading. The reader went from 1 to 101 as the statement returned.

**Cause.** A fill counts retention from its start. [Merges and replacements are given up](fill_counts_late_change.md) if a reader gets history meanwhile, but truncations were not.

**Fix.** Such a fill is discarded too, if the truncation must keep that history. The statement is then judged as if it had come later: it runs as a `DELETE`, or is refused.

**What is left.** From reading, a fill that is meant to forget the reader's history can still count a late change to a row that expires during it, as the fill of a new view does.

**Cost.** The fill is wasted.

**Test.** `a_truncation_is_refused_if_a_reader_gets_history_from_another_table_during_its_fill` in `meta`.
