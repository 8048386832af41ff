# `53200` after four million write names

**Found by.** The case `write-names` at five times its size, at 256 MiB.

**Cause.** Not the names. The case has more writers the larger it is, 320 at that size, and each sends 50 writes as one text of 5 kB. Such a text reserves
500 kB for planning until its last statement has run, so 50 fit. The others wait in no order, and one that keeps losing gets `53200` after 10 s. The full case failed
with that message, and 320 writers on one node get it within a minute, with few names saved.

**Fix.** Long texts wait in the order in which they came, and one is refused only once that queue has stood still for 10 s. One that fits goes at once.

**Cost.** A text can wait for longer than 10 s.

**Test.** `a_text_waits_for_as_long_as_those_before_it_get_their_memory`.
