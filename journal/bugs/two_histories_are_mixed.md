# An original folder is mixed with accepted copies

**Found by** an independent test of upgrades and recovery, run by a model.

One query gave 21 of the original's 30 rows, and 9 of the copy's 10.

**Cause.** Both sides led in the same term from the same position, so their logs seemed to match.

**Fix.** Accepted copies skip terms and begin [a history of its own](../going-back.md). The original gets no connection.

**Test.** [Its script](../../scripts/bugs/mended/two_histories_are_mixed.py) showed the bug before the fix, and was made stricter afterwards. `an_original_without_a_stamp_is_not_mixed_with_accepted_copies` tests the terms alone, and `a_folder_agrees_with_its_own_past_and_with_no_other_history` tries every tree of six steps. Those two came after the fix.

**Cost.** That node needs an empty folder.
