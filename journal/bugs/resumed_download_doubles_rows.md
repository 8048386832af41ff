# A resumed download doubles rows

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** A store answers the request for the rest of an object with all of it, and `load` saves the first part twice.

**Cause.** The copy's length was never checked.

**Fix.** It must be the object's size.

**Test.** `a_download_that_is_resumed_from_its_start_saves_nothing`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** None.
