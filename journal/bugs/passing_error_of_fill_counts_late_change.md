# An error that only a half-filled reader has lets it count late changes

**Found by** an independent test of [the fix to fills' clocks](forgetful_fill_counts_late_change.md), run by a model. The build before that fix has it too.

**How it shows.** A new reader of a view with a retention divides by a count, which is 0 until the fill reaches the right slice. A row expires meanwhile, and gets a late change.
The reader ends with 101 and its sibling with 1. It is not listed as outdated.

**Cause.** From reading: any stored error stops a filling reader's clock, so that a correction can heal it. That includes an error that no user ever sees.

**Fix.** [One clock for a view](../view-clock.md). A reader has no clock of its own that an error could stop, so it cannot differ from its sibling.

**Test.** `each_reader_has_what_its_source_showed` in `views`.
