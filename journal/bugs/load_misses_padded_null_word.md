# `load --null` missed its word between blanks

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A CSV whose numbers are padded to line up was loaded with `--null=-999`. The command succeeded, and saved -999 as a reading.

**Cause.** The field was compared as it stands, though a value that is not text is read without its blanks, and so is `NA`.

**Fix.** In such a column the word matches without them too.

**Cost.** Such a file has other rows than an earlier release gave it, so it is refused if it comes again or has grown.

**Test.** `blanks_around_the_null_word_count_only_in_text` (commands). Only the finder's script was run without the fix.
