# load split lines at decimal commas

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** With `--no-header`, `Oslo;2,50` was loaded as `Oslo;2` and 50.

**Cause.** The first delimiter that gave the first line enough fields was taken.

**Fix.** A delimiter must fit all the lines in the first 256 KiB. If two do, `--decimal comma` rules out the comma, and
otherwise the file is refused.

**Cost.** Such a file with another ambiguity needs a header.

**Test.** Cases of `no_value_is_replaced_split_or_moved_to_another_column` in
`tidemark/tests/commands/files/identity.rs`.
