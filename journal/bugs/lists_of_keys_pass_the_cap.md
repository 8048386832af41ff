# Long lists of keys passed the memory cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** 24 clients each sent `id = ANY($1)` with 60,000 keys, and the node passed twice its cap.

**Cause.** Planning was reserved for by the statement's text, and lists are written out afterwards.

**Fix.** A statement with over 1,000 values in its lists reserves 1 KiB for each from the memory for queries, while it
is planned and runs. It never asks for over two thirds of that, so the longest list still works on a small node, alone.

**Cost.** Such statements wait for each other, get `53200` after 10 s, and are bound anew for each run. A list in one
literal, `'{...}'`, is still not counted.

**Test.** `long_lists_of_keys_take_turns_within_the_cap`.
