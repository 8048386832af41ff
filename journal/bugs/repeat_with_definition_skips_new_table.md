# A repeat with a definition to make was not refused for a table that was made again

**Found by** an independent test of [the second lookup of a repeat's name](excused_repeat_skips_new_table.md), run by a model. The builds before that fix have it too.

**How it showed.** A named text created `a`, wrote to `a` and `b`, and granted a right. After `b` was made again, the text succeeded as a repeat, and `b` stayed empty.

**Cause.** The second lookup was skipped whenever a definition was waiting for the commit.

**Fix.** It is made then too, without the transaction's own new tables. [One case is left](repeat_skips_table_that_it_would_make.md).

**Test.** The `excused:2` cases of `write_names.slt`. They were not run without the fix; the finder's script shows the same statements failing there.
