# A double click on Run inserted twice

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** A double click saved two rows in 13 of 13 tries, and a held Ctrl+Enter saved eight, under one "INSERT
0 1".

**Cause.** The first run ended before the second click or the repeat of the key, which then started another.

**Fix.** The editor ignores the later clicks of a double click, and repeats of a key.

**Cost.** None.

**Test.** "a double click or a held key runs a statement once", in `crates/gateway/console/test/console.test.js`.
