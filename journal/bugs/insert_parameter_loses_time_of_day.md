# One parameter for a date and a timestamp saved midnight

**Found by.** An independent test of clients, run by a model.

**How it showed.** `VALUES ($1, $1)` into a date and a `timestamptz` saved midnight in the second.

**Cause.** The first column gave the parameter its type before the next value was bound, and that value was
then cast from the date.

**Fix.** All values of a row, or of a `SET`, are bound before any is assigned. An open parameter that has
meanwhile got another type gives `42P08`, as in PostgreSQL. Pairs that lose nothing, such as `text` and
`varchar`, still work.

**Cost.** Such a statement needs a cast, or two parameters.

**Test.** `an_open_parameter_has_the_type_of_its_first_use`. PostgreSQL 15 refuses the same six statements,
which the binary before the fix accepted.
