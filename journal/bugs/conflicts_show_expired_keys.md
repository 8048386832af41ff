# Two conflicts made a keyed table serve expired rows

**Found by.** An independent test of the core, run by a model.

**How it showed.** A client lost twice, 15 s apart, and left. The table's rows did not expire for 46 s.

**Cause.** A loser holds the table's clock so that its next try is not beaten by expiry. The hold began at the conflict, and took the time between two conflicts for the length of a try.

**Fix.** It begins with the next try, and goes by how long the last one ran.

**Cost.** Such a try waits for one more epoch. Rows still expire late while it runs, by up to three times its length and a second.

**Test.** `scripts/bugs/mended/conflicts_show_expired_keys.py`. It fails without the fix.
