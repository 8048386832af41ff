# `PM1.0` fills the column `pm10`

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** With `--skip-extra-columns`, `pm10` gets the values of `PM1.0`, with no note.

**Cause.** Names are matched without their punctuation, also between digits.

**Fix.** `load` refuses a match that runs numbers together. Not matching them at all would silently empty `pm25`, which `PM2.5` has filled so far. Sources still match such names.

**Test.** `a_file_that_may_be_misread_is_refused_with_the_cause`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** A file with `PM2.5` needs a column such as `pm2_5`.
