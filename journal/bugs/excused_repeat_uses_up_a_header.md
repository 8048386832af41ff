# An excused repeat uses up a Flight header (open)

**Found by.** An independent check of the changed tests, by a model.

**How it shows.** Under a header `write_id`, a block fails on a missing table, and the next call is `COMMIT; INSERT ...`. If all of that is sent again, the insert is saved twice. 0.3.0 saved it once.

**Cause.** [A repeat now excuses a missing table](saved_writes_repeat_fails_for_good.md). So the block commits as a repeat, and takes the name that the later write had the first time. That fix had also changed the test which would have shown this.

**Fix.** None was tried. A repeat cannot yet tell a table that was dropped from one that never was. The earlier fix stays, since without it any repeat after a rename fails for good.

**Test.** `a_header_outlasts_a_write_that_its_repeat_excuses`, which is expected to fail.
