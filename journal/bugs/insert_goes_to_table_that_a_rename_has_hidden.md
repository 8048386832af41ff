# Insert goes to table that a rename has hidden

**Found by.** An independent test of suspicions from a reading of the code, run by a model.

**How it showed.** A rename made `app.t` hide `public.t` while a node was frozen. Later inserts through that node went to `public.t`.

**Cause.** That of [the hidden table](insert_goes_to_hidden_table.md).

**Fix.** The same. It covers every definition that gives a name.

**Cost.** The same.

**Test.** `no_row_goes_to_a_table_that_has_been_hidden` in `tidemark/tests/crashes/missed_definitions.rs`. On 0.3.0 it fails before it reaches this case, so only the script was seen to show it.
