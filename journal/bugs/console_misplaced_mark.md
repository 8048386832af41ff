# A mistake's mark was misplaced

**Found by.** An independent test of the console, run by a model.

**How it showed.** It was off on a line that wraps, and its line was counted from the selection.

**Cause.** It was a second line of spaces under the selection's text.

**Fix.** The character itself is marked, in the whole text. Errors other than those of syntax still have no position, and nor have those in a statement that may hold a password.

**Cost.** None.

**Test.** In a browser: "a mistake in a selection is marked where it is in the whole text". It fails without the fix.
