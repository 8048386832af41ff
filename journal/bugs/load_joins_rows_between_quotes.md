# Two stray quotes made well-formed CSV

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** One note began with a quote, and a later one ended with an inch mark. The rows between them became part of one value.

**Cause.** That is how CSV writes a value of several lines.

**Fix.** Such a value is refused if, with its quotes taken as text, every line has a row's fields, with numbers or dates just where the table has them.
`--trust-quotes` or a header in quotes settles it, and `export` writes that header where it is needed.

**Not chosen.** Going by the number of fields alone, which would refuse letters and addresses.

**Cost.** Where the joined rows hold nothing but text, they cannot be told from one value, and are read as CSV says.

**Test.** `rows_between_two_stray_quotes_do_not_become_one_value` in `tidemark/tests/commands/files/doubts.rs`.
