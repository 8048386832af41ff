# An error that only a half-filled reader has lets it count late changes (open)

**Found by** an independent test of [the fix to fills' clocks](forgetful_fill_counts_late_change.md), run by a model. The build before that fix has it too.

**How it shows.** A new reader of a view with a retention divides by a count, which is 0 until the fill reaches the right slice. A row expires meanwhile, and gets a late change.
The reader ends with 101 and its sibling with 1. It is not listed as outdated.

**Cause.** From reading: any stored error stops a filling reader's clock, so that a correction can heal it. That includes an error that no user ever sees.

**Fix.** None was tried. The finder suggests parking late changes for the whole fill, and releasing them only if the view fails as it takes over.
An earlier queue of late rows had lost rows, and there was no time left to test another.

**Test.** [The script](../../scripts/bugs/open/passing_error_of_fill_counts_late_change.py) is an expected failure.
