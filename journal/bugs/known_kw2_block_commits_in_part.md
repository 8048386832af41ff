# A block committed in part, and a definition outlived a failure

**Found by.** An earlier reading of the code, by a model. An independent test of transactions, also run by a model,
gave it a script.

**How it showed.** A block created a table and a view that passed its `state_limit`: the table stayed, and the view did not.
And outside a block, a `CREATE TABLE` stayed though an `INSERT` that was sent with it failed.

**Cause.** A view of older tables is filled after the commit, and was given up like any new view. A backup that was taken
meanwhile left it out too. A definition outside a block took effect at once.

**Fix for blocks.** A committed view is never given up. What would suspend it a moment after its fill suspends it during
the fill. It keeps its grants, its readers and its start, so once resumed it has every row of its block. A backup has it as a
view to rebuild.

**Fix outside blocks.** Definitions that come with other statements are [drafted](../../crates/session/src/connection/tentative.rs)
as a block's are. A block refuses some things that worked here, so two rules are added:

- If a later statement needs the definitions, as a query of a new view does, they are made first, as before. They then
  still outlived a failure, [until queries could read tables that no epoch has](needed_definition_outlives_failure.md).
- If another connection's definition comes first, they are drafted again, and their rows go to the table that now has the
  name. Workers that all start with `CREATE TABLE IF NOT EXISTS` would otherwise get `40001`. So that this shows before
  the write is sent, such transactions take turns for a name.

**Not taken.** Filling a view before the commit, which would let the whole block fail. That freezes its streams against the
block's own corrections, and does not help a view that reads both old and new tables. Dropping a definition again after a failure:
another connection may have written the table by then.

**Failed attempt.** The first version let a query of `system.views` miss a view that its own text had created. Random texts
that were sent to the last release too showed it.

**Cost.** A view that cannot be filled holds its streams until it is resumed or dropped, and its `COMMIT` still says `40003`.
Several definitions in one text now behave so too, and cancelling them no longer gives up their views. Rows for a table of the same
text are kept twice until the commit. An `UPDATE` after a definition is not run again after a conflict.

**Test.** `definitions_together.slt` and the last case of `view_blocks.slt`, which fail on the build before.
`a_backup_has_a_blocks_view_that_is_still_being_filled`, and `workers_that_start_together_all_set_up_their_tables_and_write_them`.
