# load shifted values into other columns

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** `1, "Smith, John", ` gave the name `"Smith`, and `2,12,5,` gave 12 and a note of `5`.

**Cause.** Any line could have extra fields if they were empty. The space behind a delimiter was removed only after the
parser had missed the quote.

**Fix.** That space is skipped before a field is parsed. Every row has the first one's number of fields, and no more
than the header. A field that was cut inside a quote is refused. So is a key that a JSON object has twice, of which the
last used to win.

**Wrong guesses.** Allowing a delimiter at the end of every row is no safer: a decimal comma in every row looks the
same.

**Cost.** A file whose rows end with a delimiter, and whose header does not, needs `--skip-extra-columns`.

**Test.** Cases of `no_value_is_replaced_split_or_moved_to_another_column` in
`tidemark/tests/commands/files/identity.rs`.
