# A text with a `GRANT` was hidden

**Found by.** An independent test of the console, run by a model.

**How it showed.** It was listed as that word alone.

**Cause.** Every change of rights counted as having a password.

**Fix.** Only one with a password does.

**Cost.** None.

**Test.** In a browser: "only a text with a password is hidden among the statements". It fails without the fix.
