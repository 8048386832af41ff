# load replaced bytes that it could not decode

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** With `--encoding utf-8`, or in UTF-16 that was cut short, bad bytes became U+FFFD. Two keys became
one, with exit 0.

**Cause.** The reader of `encoding_rs_io` always replaces.

**Fix.** The decoder of `encoding_rs` is called without replacement. Bad bytes are passed on as one that no UTF-8 has,
so the check of each value refuses them by line and column.

**Wrong guesses.** Searching the text for U+FFFD would refuse files that really have it.

**Test.** Cases of `no_value_is_replaced_split_or_moved_to_another_column` in
`tidemark/tests/commands/files/identity.rs`.
