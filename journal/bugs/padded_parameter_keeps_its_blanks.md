# A `bpchar` parameter kept its padding

**Found by** an independent test of clients, run by a model.

**How it showed.** `'a  '`, sent as `bpchar`, was stored with its blanks and did not equal the text `a`. PostgreSQL drops them when it casts the value to text.

**Cause.** The type was taken as another name for `text`.

**Fix.** The blanks at the end are dropped when the value is read.

**A bug of the fix,** found by another independent test. PostgreSQL drops the blanks only where it casts, so `$1 LIKE 'a %'`, `octet_length($1)` and `concat($1, ...)`
then differed. The fix stays, since comparing with a column and storing are the usual uses. [A later one](padded_parameter_changes_answers.md) mends those three.

**Cost.** There is no padded type, so `SELECT $1` gives the value without them, where PostgreSQL keeps them.

**Test.** `a_padded_parameter_becomes_a_text_without_its_padding`.
